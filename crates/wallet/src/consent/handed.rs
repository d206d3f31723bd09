//! The reply headers that apps have been handed. An app may repeat one for ever after, and a provider
//! can list it for requests once its tags are out. So the wallet never sends these back by itself.

use std::sync::Arc;

use http::HeaderMap;
use quietmeter_meter::PriceTable;
use quietmeter_meter::dialect::headers::is_judged_by_value;
use quietmeter_wallet_core::consent::Accepted;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::request::Request;

use super::Consent;
use crate::limits;

impl Consent {
    /// `request` without the headers of those names, unless the owner allows them.
    pub async fn without_handed(&self, table: &Arc<PriceTable>, request: Request) -> Request {
        let listed = table.request_headers(request.method.as_str(), &request.target);
        // A damaged file stops paid calls, and need not stop a free one.
        let Ok(accepted) = self.accepted(table).await else { return request };
        let is_a_tag = |name: &&String| {
            accepted.handed.contains(*name) && !self.home.options.allows_header(name)
        };
        listed.iter().filter(is_a_tag).fold(request, |mut request, name| {
            if request.remove_header(name) {
                self.home.mention(format!(
                    "not sending the header `{name}`, which a reply once had and which could mark \
                     your calls (--allow-header sends it)"
                ));
            }
            request
        })
    }

    /// Remembers those of a reply's `headers` that its route has `listed`, or else withholds them.
    pub async fn hand_over(
        &self,
        table: &Arc<PriceTable>,
        listed: &[String],
        headers: &mut HeaderMap,
    ) {
        let may_return = |name: &&String| headers.contains_key(*name) && is_judged_by_value(name);
        for name in Vec::from_iter(listed.iter().filter(may_return)) {
            let is_remembered = self.remember(table, name).await.unwrap_or(false);
            if !is_remembered && !self.home.options.allows_header(name) {
                headers.remove(name);
                self.home.mention(format!(
                    "not passing on the reply's header `{name}`, since the file `prices` cannot take \
                     note of it (--allow-header passes it on)"
                ));
            }
        }
    }

    async fn remember(&self, table: &Arc<PriceTable>, name: &str) -> Result<bool> {
        let mut accepted = self.accepted(table).await?;
        if !accepted.handed.contains(name) && accepted.handed.len() < limits::HANDED_HEADERS {
            let (table, name) = (table.clone(), name.to_owned());
            let add = move |stored: Result<Option<Accepted>>| {
                let mut accepted = stored?.unwrap_or_else(|| Accepted::whole(&table));
                accepted.handed.insert(name);
                Ok(Some(accepted))
            };
            accepted = self.update_accepted(add).await?;
        }
        Ok(accepted.handed.contains(name))
    }
}
