//! The public pages that relays showed last, so that they need send only what is new.

use std::collections::VecDeque;

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use parking_lot::Mutex;
use quietmeter_protocol::api::TILES_PATH;
use quietmeter_protocol::news;

use crate::limits;

/// Each under its name, the newest first. One serves for all relays, since each request draws its own.
#[derive(Default)]
pub struct Known(Mutex<VecDeque<(String, Bytes)>>);

/// A tile keeps its name as it grows. A full one is fetched once.
fn name(target: &str) -> Option<&str> {
    match target.starts_with(TILES_PATH) {
        true => Some(target.rsplit_once('.')?.0),
        false => Some(target),
    }
}

impl Known {
    /// The whole reply to a `GET`, which `send` may have to make twice.
    pub async fn fetch<E, F: Future<Output = Result<Response<Bytes>, E>>>(
        &self,
        request: Request<Bytes>,
        send: impl Fn(Request<Bytes>) -> F,
    ) -> Result<Response<Bytes>, E> {
        let target = request.uri().to_string();
        let Some(name) = name(&target) else { return send(request).await };
        let last = self.0.lock().iter().find(|(known, _)| known == name).map(|it| it.1.clone());
        let mut marked = request.clone();
        if let Some(mark) = last.as_deref().and_then(news::mark) {
            let mark = hex::encode(mark).try_into().expect("it is digits");
            marked.headers_mut().insert(news::HEADER, mark);
        }
        let mut reply = send(marked).await?;
        if reply.status() == news::STATUS {
            reply = match last.and_then(|last| news::apply(reply.body(), &last)) {
                Some(page) => Response::new(page.into()),
                None => send(request).await?,
            };
        }
        if reply.status() == StatusCode::OK && news::mark(reply.body()).is_some() {
            let mut known = self.0.lock();
            known.retain(|(known, _)| known != name);
            known.truncate(limits::KNOWN_PAGES - 1);
            known.push_front((name.into(), reply.body().clone()));
        }
        Ok(reply)
    }

    /// A page that was refused may be one relay's invention, and its mark would tag this wallet at the next.
    pub fn forget(&self) {
        self.0.lock().clear();
    }
}
