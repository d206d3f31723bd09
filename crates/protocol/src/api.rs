//! The names in a gateway's HTTP interface.

use serde::{Deserialize, Serialize};

use crate::{Generation, Money, PayoutClaim, Statement};

/// Every path that a gateway answers by itself starts with this.
pub const OWN_PATHS: &str = "/quietmeter/";
/// `GET`: the [`Deployment`](crate::Deployment) as JSON.
pub const DEPLOYMENT_PATH: &str = "/quietmeter/v1/deployment";
/// `GET`: the bytes whose hash the deployment names.
pub const PROVING_KEY_PATH: &str = "/quietmeter/v1/proving-key";
/// `GET`: the price table as JSON.
pub const PRICES_PATH: &str = "/quietmeter/v2/prices";
/// `GET`: the newest signed head of each height in the root window, oldest first, end to end.
pub const HEADS_PATH: &str = "/quietmeter/v1/heads";
/// `GET` with a tile's name appended: that tile of the deposit tree, which never changes.
pub const TILES_PATH: &str = "/quietmeter/v1/tiles/";
/// `GET` with `<nullifier>?epoch=<last>[&from=<first>]` appended: the refund ticket of a spend filed
/// in those epochs, in [`REFUND_HEADER`]. Otherwise [`Code::NotSpent`] or [`Code::InProgress`].
/// The spend is taken to be of the generation of the first epoch, unless `&generation=<number>` follows.
pub const REFUNDS_PATH: &str = "/quietmeter/v1/refunds/";
/// `POST`, paid: does nothing, for the base fee. It moves, renews and cancels credit.
pub const BUILT_IN_PATH: &str = "/quietmeter/v1/noop";
/// `POST`, paid: as [`BUILT_IN_PATH`], for a proof of [`Statement::Bridge`].
pub const BRIDGE_PATH: &str = "/quietmeter/v1/bridge";
/// `POST`, paid: turns the whole reserve into a voucher, for a [`PayoutRequest`](crate::PayoutRequest).
/// `GET`: a [`PayoutOffer`](crate::PayoutOffer), or [`Code::PayoutsClosed`].
pub const PAYOUT_PATH: &str = "/quietmeter/v1/payout";
/// `POST`, paid: files the page of a [`Filing`](crate::Filing), and is otherwise as [`BUILT_IN_PATH`].
/// `GET` of a [name's path](crate::PageName::path): a [`FiledPage`](crate::FiledPage), or [`Code::NoPage`].
pub const PAGES_PATH: &str = "/quietmeter/v1/pages";
/// `POST`: a sealed request, which stands for any of the others. At a relay, `/` and the spend's
/// sector may follow.
pub const SEALED_PATH: &str = "/quietmeter/v1/sealed";
/// `GET`: answered once the gateway has judged the sealed requests that this address sent before.
pub const CAUGHT_UP_PATH: &str = "/quietmeter/v1/caught-up";
/// `POST` with [`RESUME_HEADER`]: a call's answer from an offset on, behind its own head. It is
/// [`Code::InProgress`] at once if that head has yet to come.
pub const RESUME_PATH: &str = "/quietmeter/v1/resume";
/// `POST`: the same, but it waits for the head.
pub const AWAIT_PATH: &str = "/quietmeter/v1/await";
/// `POST` with [`RESUME_HEADER`]: stops a call, and gives its refund ticket as a look-up does.
pub const STOP_PATH: &str = "/quietmeter/v1/stop";
/// `GET` at a relay, with a line's number appended: the reply ends when this address has a turn at a scarce model.
pub const TURN_PATH: &str = "/quietmeter/v1/turn/";
/// `GET`: the signed key that requests are sealed to in this period.
pub const SEALING_KEYS_PATH: &str = "/quietmeter/v1/sealing-keys";
/// `GET`: the same key, unsigned, in the format of RFC 9458.
pub const OHTTP_KEYS_PATH: &str = "/.well-known/ohttp-gateway";
/// `GET`: the price table, signed.
pub const SIGNED_PRICES_PATH: &str = "/quietmeter/v1/signed-prices";
/// `GET`: the signed [`RelayList`](crate::RelayList).
pub const RELAYS_PATH: &str = "/quietmeter/v1/relays";
/// The signed [`HomeList`](crate::HomeList). It is not found until a home has been listed.
pub const HOMES_PATH: &str = "/quietmeter/v1/homes";
/// `GET`: the [`Notices`](crate::Notices), as JSON.
pub const NOTICES_PATH: &str = "/quietmeter/v1/notices";
const GENERATIONS_PATH: &str = "/quietmeter/v1/generations/";

/// `GET`: the proving key of a generation's statement, which never changes.
pub fn key_path(generation: Generation, statement: Statement) -> String {
    match statement {
        Statement::Spend if generation == 0 => PROVING_KEY_PATH.into(),
        Statement::Spend => format!("{GENERATIONS_PATH}{generation}/proving-key"),
        Statement::Bridge => format!("{GENERATIONS_PATH}{generation}/bridge-key"),
    }
}

/// The key of which this is the [`key_path`].
pub fn key_at(path: &str) -> Option<(Generation, Statement)> {
    let generation = match path {
        PROVING_KEY_PATH => 0,
        _ => path.strip_prefix(GENERATIONS_PATH)?.split_once('/')?.0.parse().ok()?,
    };
    let keys = [Statement::Spend, Statement::Bridge].map(|statement| (generation, statement));
    keys.into_iter().find(|(generation, statement)| key_path(*generation, *statement) == path)
}

/// The media type of a sealed request.
pub const SEALED_REQUEST_TYPE: &str = "message/ohttp-chunked-req";
/// The media type of a sealed reply.
pub const SEALED_REPLY_TYPE: &str = "message/ohttp-chunked-res";
/// The media type of [`OHTTP_KEYS_PATH`].
pub const OHTTP_KEYS_TYPE: &str = "application/ohttp-keys";

/// The headers of a backend's that pass on every route. Others must be listed, since they may describe
/// the provider's account there, or have an app identify itself, as a cookie or an `ETag` does.
pub const RETURNED_HEADERS: [&str; 8] = [
    "content-type",
    "content-encoding",
    "content-disposition",
    "content-language",
    "retry-after",
    "retry-after-ms",
    "server-timing",
    "x-should-retry",
];

/// The message of the one refusal of a relay's after which the call may be running.
pub const GATEWAY_LOST: &str = "the relay lost its gateway, which may or may not have the call";
/// The interim status by which a relay says that a call's gateway has fallen silent. The call stays open.
pub const GATEWAY_SILENT: u16 = 102;
/// That of its refusal while it reaches no gateway at all.
pub const NO_GATEWAY: &str = "the relay has no gateway for this call";
/// Ends that of an `overloaded` refusal which should end its call, since repeats would only prolong the overload.
pub const IN_A_RUSH: &str = "far more calls are arriving than can be served";
/// That of a gateway's refusal of a spend that must wait until its home answers or has closed.
pub const HOME_SILENT: &str = "the ticket's home does not answer, or has only just closed";

/// The header or trailer that carries a refund ticket.
pub const REFUND_HEADER: &str = "quietmeter-refund";
/// The reply header that gives the output cap, if the gateway added it or lowered the caller's.
pub const CAP_HEADER: &str = "quietmeter-output-cap";
/// The header or trailer in which a backend reports the units that a call used.
pub const UNITS_HEADER: &str = "quietmeter-units";
/// With the value [`ESTIMATED`], says that the backend did not count all that was charged for.
pub const CHARGE_HEADER: &str = "quietmeter-charge";
pub const ESTIMATED: &str = "estimated";
/// The line that says so in an event stream, just before the refund ticket's.
pub const ESTIMATE_COMMENT: &str = ": quietmeter-charge estimated";
/// The reply header with the input and output tokens that the backend counted, such as `12 34`.
pub const TOKENS_HEADER: &str = "quietmeter-tokens";
/// Marks a call's own answer, with or without a ticket, and never a refusal of its spend.
pub const ANSWER_HEADER: &str = "quietmeter-answer";
/// Its value if the gateway had the whole answer first,
pub const WHOLE: &str = "whole";
/// and if it passes the answer on as it arrives.
pub const OPEN: &str = "open";
/// How the line that gives them in an event stream begins, just before the refund ticket's.
pub const TOKENS_COMMENT: &str = ": quietmeter-tokens ";
/// The request header that, with the value [`LAST`], asks for a stream's last event before its ticket.
pub const TICKET_HEADER: &str = "quietmeter-ticket";
pub const LAST: &str = "last";
/// How the line begins that says how many more bytes such a stream has, before its ticket's line.
pub const REST_COMMENT: &str = ": quietmeter-rest ";
/// The reply header with the length of a body that a ticket follows, which rules out `Content-Length`.
pub const LENGTH_HEADER: &str = "quietmeter-length";
/// Tells a look-up its ticket's home, as a number, without which no ticket is called unspent where there are homes. With 0, none is asked.
pub const HOME_HEADER: &str = "quietmeter-home";
/// Tells a balancer the sector of a request that shows no spend, as a number.
pub const SECTOR_HEADER: &str = "quietmeter-sector";
/// The request header that holds a [`Resume`](crate::Resume).
pub const RESUME_HEADER: &str = "quietmeter-resume";
/// The reply header with the [`GatewayName`](crate::GatewayName) of the gateway that can resume it.
pub const GATEWAY_HEADER: &str = "quietmeter-gateway";
/// With the value 1, tells a relay that the ledger has lately confirmed the heads of this gateway.
pub const CURRENT_HEADER: &str = "quietmeter-current";
/// With the value 1, asks a balancer for any gateway but that of the spend's sector.
pub const DETOUR_HEADER: &str = "quietmeter-detour";
/// With the value 1, tells a relay that a request is for a call that runs already, and has failed before.
pub const URGENT_HEADER: &str = "quietmeter-urgent";
/// With the value `1`, outside the seal: this request has been refused for overload before. A relay takes
/// it only with time to spare, so that what a rush has left behind keeps no new call waiting.
pub const AGAIN_HEADER: &str = "quietmeter-again";
/// Outside a seal: the number of the line in which the call has had its turn.
pub const TURN_HEADER: &str = "quietmeter-turn";
/// Comes with the heads, and tells a relay how many turns a second an address gets in each line.
pub const PACE_HEADER: &str = "quietmeter-pace";
/// How the comment line that carries a refund ticket in an event stream begins.
pub const REFUND_COMMENT: &str = ": quietmeter-refund ";

/// Why a gateway refused. A closed list, so it also serves as a metric label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    PaymentRequired,
    InvalidSpend,
    InvalidRequest,
    StaleRoot,
    TooLarge,
    UnknownRoute,
    NotSpent,
    InProgress,
    AlreadySpent,
    RateLimited,
    BackendFailed,
    ShardUnavailable,
    RootUnknown,
    Overloaded,
    UnknownKey,
    GenerationEnded,
    PayoutsClosed,
    PaidOut,
    NoPage,
    AnswerGone,
    AnswerUnreachable,
    TicketBarred,
    TooOld,
}

impl Code {
    /// In the order of their discriminants.
    pub const ALL: [Self; 23] = [
        Self::PaymentRequired,
        Self::InvalidSpend,
        Self::InvalidRequest,
        Self::StaleRoot,
        Self::TooLarge,
        Self::UnknownRoute,
        Self::NotSpent,
        Self::InProgress,
        Self::AlreadySpent,
        Self::RateLimited,
        Self::BackendFailed,
        Self::ShardUnavailable,
        Self::RootUnknown,
        Self::Overloaded,
        Self::UnknownKey,
        Self::GenerationEnded,
        Self::PayoutsClosed,
        Self::PaidOut,
        Self::NoPage,
        Self::AnswerGone,
        Self::AnswerUnreachable,
        Self::TicketBarred,
        Self::TooOld,
    ];

    pub fn status(self) -> u16 {
        match self {
            Self::InvalidSpend | Self::InvalidRequest | Self::StaleRoot | Self::UnknownKey => 400,
            Self::PaymentRequired => 402,
            Self::PayoutsClosed => 403,
            Self::UnknownRoute | Self::NotSpent | Self::NoPage => 404,
            Self::InProgress | Self::AlreadySpent | Self::PaidOut | Self::TicketBarred => 409,
            Self::GenerationEnded | Self::AnswerGone | Self::TooOld => 410,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::BackendFailed => 502,
            Self::ShardUnavailable
            | Self::RootUnknown
            | Self::Overloaded
            | Self::AnswerUnreachable => 503,
        }
    }

    /// Whether the very same request may succeed later. These refusals carry `Retry-After`.
    pub fn retryable(self) -> bool {
        matches!(self, Self::InProgress | Self::RateLimited) || self.status() == 503
    }
}

/// The body of a refusal, shaped like OpenAI's errors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorDetail {
    pub code: Code,
    pub message: String,
    pub retryable: bool,
    /// With [`Code::PaymentRequired`]: the least reserve that this request needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub price: Option<Money>,
    /// With [`Code::PaymentRequired`]: the gateway's rates, if one is above those that the caller
    /// [named](crate::quoted).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rates: Option<Box<str>>,
    /// With [`Code::PaidOut`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payout: Option<Box<PayoutClaim>>,
}

/// Whether a refusal says that it has come [in a rush](IN_A_RUSH).
pub fn tells_of_a_rush(code: Code, message: &str) -> bool {
    code == Code::Overloaded && message.ends_with(IN_A_RUSH)
}

/// Whether a refusal is one that many callers get at once, and that their repeats would prolong.
pub fn asks_for_relief(code: Code, message: &str) -> bool {
    message == HOME_SILENT
        || code == Code::Overloaded && ![GATEWAY_LOST, NO_GATEWAY].contains(&message)
}
