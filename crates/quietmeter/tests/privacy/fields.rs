//! Cuts recorded connections into fields, so that every byte is in one, and compares two wallets'.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_protocol::api::{REFUNDS_PATH, RESUME_HEADER, SECTOR_HEADER};
use quietmeter_protocol::{Resume, Spend};

use crate::sealed::Arrival;
use crate::tap::Connection;

/// With this many values, an honest bit stays the same throughout less than once in 10^8 runs.
pub const SAMPLES: usize = 48;
const KEY_SHARE: usize = 51;
/// What a sealed request begins with: the key's id and the algorithms, and then X-Wing's ciphertext.
const SUITE_BYTES: usize = 7;
const EXCHANGE_BYTES: usize = 1120;

#[derive(Default)]
pub struct Fields {
    /// The values that a field took. Both wallets must have the same ones.
    plain: BTreeMap<String, BTreeSet<Vec<u8>>>,
    /// Fields that are drawn afresh each time.
    random: BTreeMap<String, Vec<Vec<u8>>>,
    /// Each cache salt with its call's token, since a call that is offered again has the same one.
    salted: BTreeSet<([u8; 16], Vec<u8>)>,
}

impl Fields {
    pub fn of(connections: &[Connection]) -> Self {
        let (mut fields, mut spends) = (Self::default(), BTreeSet::new());
        for connection in connections {
            fields.plain("socks target", &connection.socks_target);
            let credentials = hex::decode(&connection.socks_credentials).expect("they are hex");
            fields.random("socks credentials", &credentials);
            fields.client_hello(&connection.client_hello);
            let kind = fields.request(&connection.request);
            // A spend that is offered again is the same call.
            if let Some(spend) = connection.spend().filter(|it| spends.insert(it.to_bytes())) {
                fields.spend(&kind, &spend);
            }
        }
        fields
    }

    pub fn of_sealed(arrivals: &[Arrival]) -> Self {
        let (mut fields, mut spends) = (Self::default(), BTreeSet::new());
        for Arrival { outer, inner } in arrivals {
            let (kind, sealed) = (fields.request(&inner.request), outer.body.concat());
            let (head, sector) = outer.head_and_sector();
            fields.plain("connection", outer.connection.to_string());
            fields.plain("outer head", head);
            fields.plain("key and suite", &sealed[..SUITE_BYTES]);
            fields.random("key exchange", &sealed[SUITE_BYTES..][..EXCHANGE_BYTES]);
            let frames: Vec<_> = outer.body.iter().map(|frame| frame.len()).collect();
            fields.plain(format!("{kind}: frames"), format!("{frames:?}"));
            if let Some(spend) = inner.spend().filter(|it| spends.insert(it.to_bytes())) {
                let is_own = sector == spend.claim.nullifier.sector().number();
                fields.plain("sector", if is_own { "the nullifier's" } else { "another" });
                fields.spend(&kind, &spend);
            }
        }
        fields
    }

    fn spend(&mut self, kind: &str, spend: &Spend) {
        let claim = spend.claim;
        self.plain(format!("{kind}: root"), spend.height.to_string());
        self.plain(format!("{kind}: epoch"), claim.epoch.to_string());
        self.plain(format!("{kind}: floor"), claim.floor.to_string());
        self.plain(format!("{kind}: reserve"), claim.reserve.to_string());
        self.random("nullifier", claim.nullifier.0.as_bytes());
        self.random("salt", &claim.salt.to_le_bytes());
        self.random("state", claim.state.as_bytes());
        self.random("proof", spend.proof.as_bytes());
    }

    fn plain(&mut self, name: impl Into<String>, value: impl AsRef<[u8]>) {
        self.plain.entry(name.into()).or_default().insert(value.as_ref().into());
    }

    fn random(&mut self, name: impl Into<String>, value: &[u8]) {
        self.random.entry(name.into()).or_default().push(value.into());
    }

    /// Returns the method and the path, by which like is compared with like.
    fn request(&mut self, bytes: &[u8]) -> String {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut head = httparse::Request::new(&mut headers);
        let body = &bytes[head.parse(bytes).expect("it is HTTP").unwrap()..];
        let (path, query) = head.path.unwrap().split_once('?').unwrap_or((head.path.unwrap(), ""));
        let path = if path.starts_with(REFUNDS_PATH) { REFUNDS_PATH } else { path };
        let kind = format!("{} {path}", head.method.unwrap());
        let names: Vec<_> = head.headers.iter().map(|header| header.name).collect();
        self.plain(format!("{kind}: headers"), format!("{:?} {names:?}", head.version));
        let query = if path == REFUNDS_PATH { &without_public_floor(query) } else { query };
        self.plain(format!("{kind}: query"), query);
        let (mut body, field) = (body.to_vec(), br#""cache_salt":""#);
        let start = body.windows(field.len()).position(|it| it == field).map(|at| at + field.len());
        let cache_salt = start.map(|at| Vec::from_iter(body.drain(at..at + 32)));
        let mut cache_salt = cache_salt.map(|digits| hex::decode(digits).expect("it is hex"));
        // The last request follows the body, and names the same gateway again. That is compared as "host".
        if let Some(host) = head.headers.iter().find(|it| it.name == "host") {
            let again = [b"\r\nhost: ", host.value, b"\r\n"].concat();
            let at = body.windows(again.len()).rposition(|it| it == again);
            at.into_iter().for_each(|at| _ = body.splice(at..at + again.len(), *b"\r\nhost\r\n"));
        }
        self.plain(format!("{kind}: body"), body);
        for httparse::Header { name, value } in head.headers.iter() {
            match *name {
                // The gateway is picked at random, so it takes many requests to show both.
                "host" => self.plain("host", value),
                SECTOR_HEADER => {
                    let sector = str::from_utf8(value).ok().and_then(|it| it.parse().ok());
                    self.random("free call's sector", &[sector.expect("it is a small number")]);
                }
                RESUME_HEADER => {
                    // Its other numbers count within one call.
                    let resume = Resume::parse(value).expect("it has nothing but its fields");
                    if resume.turn == 1 {
                        self.random("token", &resume.token.0);
                        self.plain(format!("{kind}: {name}"), &value[32..]);
                    }
                    cache_salt.take_if(|it| !self.salted.insert((resume.token.0, it.clone())));
                }
                "authorization" => self.plain(format!("{kind}: spend"), value.len().to_string()),
                _ => self.plain(format!("{kind}: {name}"), value),
            }
        }
        cache_salt.iter().for_each(|it| self.random(format!("{kind}: cache"), it));
        kind
    }

    /// RFC 8446, section 4.1.2.
    fn client_hello(&mut self, mut rest: &[u8]) {
        self.plain("tls start", take(&mut rest, 11));
        self.random("tls random", take(&mut rest, 32));
        self.random("tls session id", counted(&mut rest, 1));
        self.plain("tls suites", counted(&mut rest, 2));
        self.plain("tls compression", counted(&mut rest, 1));
        let (mut extensions, mut order) = (counted(&mut rest, 2), Vec::new());
        assert!(rest.is_empty());
        while !extensions.is_empty() {
            let (id, mut value) = (number(&mut extensions, 2), counted(&mut extensions, 2));
            order.push(id);
            if id != KEY_SHARE {
                self.plain(format!("tls extension {id}"), value);
                continue;
            }
            let mut shares = counted(&mut value, 2);
            while !shares.is_empty() {
                let group = number(&mut shares, 2);
                self.random(format!("tls key share {group}"), counted(&mut shares, 2));
            }
        }
        // rustls shuffles them for each connection. A wallet's own fixed order would show here.
        let swaps: Vec<_> = order.windows(2).map(|pair| u8::from(pair[0] < pair[1])).collect();
        self.random("tls extension order", &swaps[..swaps.len().min(7)]);
    }

    /// Drops the fields whose names `keep` turns down.
    pub fn only(mut self, keep: impl Fn(&str) -> bool) -> Self {
        self.plain.retain(|name, _| keep(name));
        self.random.retain(|name, _| keep(name));
        self
    }

    pub fn has(&self, name: &str) -> bool {
        self.plain.keys().any(|field| field.starts_with(name))
    }

    pub fn samples(&self, name: &str) -> usize {
        self.random[name].len()
    }

    /// The fields by which a provider could tell whose request is whose, each with the reason.
    pub fn telling_apart(&self, other: &Self) -> BTreeMap<String, String> {
        let mut found = BTreeMap::new();
        for name in self.plain.keys().chain(other.plain.keys()) {
            let [ours, theirs] = [self, other].map(|it| {
                let values = it.plain.get(name).into_iter().flatten();
                values.map(|value| value.escape_ascii().to_string()).collect::<Vec<_>>()
            });
            if ours != theirs {
                found.insert(name.clone(), format!("{} | {}", ours.join(", "), theirs.join(", ")));
            }
        }
        for name in self.random.keys().chain(other.random.keys()) {
            let reason = match (self.random.get(name), other.random.get(name)) {
                (Some(ours), Some(theirs)) => flaw(ours, theirs),
                _ => Some("only one wallet sends it"),
            };
            found.extend(reason.map(|reason| (name.clone(), reason.to_owned())));
        }
        found
    }
}

#[track_caller]
pub fn assert_alike(ours: &Fields, theirs: &Fields) {
    let found = ours.telling_apart(theirs);
    assert!(found.is_empty(), "these fields tell the wallets apart: {found:#?}");
}

/// A known limit: a look-up shows which floor its ticket needs, as that ticket's spend will. A search
/// from any other epoch stays in the comparison, the current one included, and so does the fact that
/// there was a search from a floor. In so short a run, every floor but the first is 0.
fn without_public_floor(query: &str) -> String {
    let public = query.split_once("&from=").filter(|(rest, from)| {
        let epoch: u32 = rest.replace("epoch=", "").parse().expect("the epoch comes first");
        [epoch - 1, 0].iter().any(|floor| floor.to_string() == *from)
    });
    public.map_or(query.to_owned(), |(rest, _)| format!("{rest}&from=a floor"))
}

fn flaw(ours: &[Vec<u8>], theirs: &[Vec<u8>]) -> Option<&'static str> {
    let (length, mut seen) = (ours[0].len(), BTreeSet::new());
    if ours.iter().chain(theirs).any(|value| value.len() != length) {
        return Some("its length varies");
    }
    let mut words = ours.iter().chain(theirs).flat_map(|value| value.chunks_exact(8).enumerate());
    if !words.all(|word| seen.insert(word)) {
        return Some("eight bytes of it come again");
    }
    let fixed = |values: &[Vec<u8>], bit: usize| {
        let mut bits = values.iter().map(|value| value[bit / 8] >> (bit % 8) & 1);
        bits.next().filter(|&first| bits.all(|other| other == first))
    };
    let enough = ours.len().min(theirs.len()) >= SAMPLES;
    let tagged = enough && (0..8 * length).any(|bit| fixed(ours, bit) != fixed(theirs, bit));
    tagged.then_some("a bit of it is fixed for one wallet")
}

fn take<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    bytes.split_off(..count).expect("the ClientHello is whole")
}

fn number(bytes: &mut &[u8], width: usize) -> usize {
    take(bytes, width).iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte))
}

fn counted<'a>(bytes: &mut &'a [u8], width: usize) -> &'a [u8] {
    let count = number(bytes, width);
    take(bytes, count)
}

/// Changes the points and scalars of a spend.
pub fn alter_proof(spend: &mut Spend, change: fn(&mut [u8])) {
    let mut bytes = spend.to_bytes();
    let start = bytes.len() - spend.proof.as_bytes().len();
    change(&mut bytes[start..]);
    *spend = Spend::from_bytes(&bytes).expect("its terms are unchanged");
}
