//! Where a whole reply of the gateway's own carries its refund ticket.

use quietmeter_protocol::RefundTicket;
use serde::Serialize;

/// The JSON of `reply`, which is an object, and the ticket if that is for the head.
///
/// One that sends can have 11,600 characters, and a proxy such as nginx would refuse that head. So it is the
/// body's `refund_ticket`.
pub fn ticketed(
    reply: &impl Serialize,
    ticket: Option<RefundTicket>,
) -> (Vec<u8>, Option<RefundTicket>) {
    let plain = "a reply is plain data";
    match ticket {
        Some(long) if long.annex().sending().is_some() => {
            let mut body = serde_json::to_value(reply).expect(plain);
            body["refund_ticket"] = long.to_string().into();
            (body.to_string().into(), None)
        }
        ticket => (serde_json::to_vec(reply).expect(plain), ticket),
    }
}
