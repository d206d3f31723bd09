//! Answers calls. A certificate's role decides which.

pub mod billing;
mod client;
mod close;
mod complaints;
mod deposit;
pub mod exit;
mod homes;
mod keepers;
mod map;
pub mod marks;
pub mod notices;
mod payouts;
mod peer;
pub mod presences;
mod reissued;
mod step;

use std::future::ready;
use std::sync::Arc;

use quietmeter_ledger_client::Phase;
use quietmeter_ledger_client::message::{Request, Success};
use quietmeter_transport::{Link, Role, answer_calls};

pub use self::deposit::{check_code, deposit, learn_revocations};
use crate::node::Node;
use crate::raft::peers::{PeerCall, PeerResponse, unavailable};

pub async fn link(node: Arc<Node>, link: Link) {
    let (caller, format) = (Arc::new(link.peer.clone()), link.version);
    let _noting = reissued::note(&node, &link);
    let ended = if caller.role == Role::Ledger {
        answer_calls(link, |request| peer::answer(node.clone(), request)).await
    } else {
        let sender = link.sender.clone();
        let answer = |request| {
            let (node, caller, sender) = (node.clone(), caller.clone(), sender.clone());
            async move {
                let moves_money = matches!(request, Request::Deposit(_) | Request::Payouts(_));
                let returns_keys = matches!(request, Request::ReturnSealingKeys(Some(_)));
                if caller.role == Role::Billing && moves_money || returns_keys {
                    learn_revocations(&node).await?;
                }
                match sender.is_closed() {
                    true => Err(unavailable("the link has ended")),
                    false => {
                        let answer = client::answer(node.clone(), caller, format, request);
                        exit::pass(&node, answer, exit::Tells::of).await
                    }
                }
            }
        };
        answer_calls(link, answer).await
    };
    tracing::debug!(%ended, "a link ended");
}

/// Tells every caller why the node cannot serve.
pub async fn halted(phase: Phase, link: Link) {
    let failure = unavailable(&phase);
    if link.peer.role == Role::Ledger {
        answer_calls(link, |_: PeerCall| ready(PeerResponse::Err(failure.clone()))).await;
    } else {
        let answer = |request| match request {
            Request::Phase => ready(Ok(Success::Phase(phase.clone()))),
            _ => ready(Err(failure.clone())),
        };
        answer_calls(link, answer).await;
    }
}
