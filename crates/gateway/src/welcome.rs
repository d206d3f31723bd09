//! What a stranger is told of how to pay, in a 402 and at `/`.

use quietmeter_protocol::billing::Listing;
use quietmeter_protocol::{Deployment, Provider};
use serde_json::json;

/// A wallet needs one, and learns the others from it.
const RELAYS: usize = 3;

/// The same for every caller.
pub struct Welcome {
    pub sentence: String,
    /// In JSON.
    pub page: String,
}

impl Welcome {
    pub fn new(deployment: &Deployment, signed: Option<&[u8]>) -> Self {
        let id = deployment.id();
        let listing = signed.and_then(|it| Listing::verify(it, &id, &deployment.head_key).ok());
        let (list, billing) = listing.map(|it| (it.list, it.billing)).unwrap_or_default();
        let relays = Vec::from_iter(list.relays.iter().take(RELAYS).map(|relay| &relay.url));
        let way = relays.first().map_or("--direct THIS_URL", |url| url);
        let init = format!("quietmeter wallet init {way} --deployment {id}");
        let steps = [&init, "quietmeter wallet topup 5", "quietmeter wallet run -- YOUR_APP"];
        let Provider { name, checkout } = &list.provider;
        Self {
            sentence: format!("To pay, run `{}`. GET / says more", steps.join("`, then `")),
            page: format!(
                "{:#}\n",
                json!({
                    "protocol": "quietmeter", "provider": name, "deployment": id, "relays": relays,
                    "checkout": checkout.as_ref().map(|link| link.without_code()), "billing": billing,
                    "prices": quietmeter_protocol::api::PRICES_PATH, "steps": steps,
                })
            ),
        }
    }
}
