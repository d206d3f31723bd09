//! Whatever a public format accepts is the one encoding of its value (C7).
#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use quietmeter_protocol::*;

fn survives_printing<T: FromStr + Display + PartialEq + Debug>(text: &str) -> Option<T> {
    let value: T = text.parse().ok()?;
    assert_eq!(value.to_string().parse().ok().as_ref(), Some(&value));
    Some(value)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(Ok(spend)) = Spend::from_authorization(input) {
        let header = spend.to_authorization();
        let (_scheme, encoded) = header.split_once(' ').unwrap();
        assert!(input.trim_ascii().ends_with(encoded.as_bytes()));
    }
    if let Ok(spend) = Spend::from_bytes(input) {
        assert_eq!(spend.to_bytes(), input);
    }
    if let Ok(ticket) = RefundTicket::from_bytes(input) {
        assert_eq!(ticket.to_bytes(), input);
    }
    assert!(Annex::from_bytes(input).is_none_or(|annex| annex.as_bytes() == input));
    if let Ok(filing) = Filing::from_bytes(input) {
        assert_eq!(filing.to_bytes(), input);
    }
    if let Ok(filed) = FiledPage::from_bytes(input) {
        assert_eq!(filed.to_bytes(), input);
    }
    assert!(SignedHead::verify(input, &DeploymentId([1; 32]), &[0; 32]).is_err());
    if let Ok(deployment) = serde_json::from_slice::<Deployment>(input)
        && deployment.check().is_ok()
    {
        _ = (deployment.id(), deployment.lifetime(), deployment.code_lifetime());
        assert!(deployment.floors(7).all(|floor| floor <= 7));
    }

    let Ok(text) = str::from_utf8(input) else { return };
    if let Some((name, from)) = PageName::at(text) {
        assert_eq!(name.path(from), text);
    }
    survives_printing::<DepositCode>(text);
    survives_printing::<DeploymentId>(text);
    survives_printing::<Element>(text);
    survives_printing::<RefundTicket>(text);
    if let Some(amount) = survives_printing::<Money>(text) {
        let dollars: f64 = text.trim().trim_start_matches('$').trim().parse().unwrap();
        assert!((dollars * 1e9 - amount.nanos() as f64).abs() <= dollars * 1e-6);
    }
});
