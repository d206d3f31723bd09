//! Answers calls. A certificate's role decides which.

mod client;
mod deposit;
mod peer;

use std::sync::Arc;

use quietmeter_transport::{Link, Role, answer_calls};

pub use self::deposit::{check_code, deposit};
use crate::node::Node;

pub async fn link(node: Arc<Node>, link: Link) {
    let (caller, format) = (Arc::new(link.peer.clone()), link.version);
    let ended = if caller.role == Role::Ledger {
        answer_calls(link, |request| peer::answer(node.clone(), request)).await
    } else {
        answer_calls(link, |request| client::answer(node.clone(), caller.clone(), format, request))
            .await
    };
    tracing::debug!(%ended, "a link ended");
}
