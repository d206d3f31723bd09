//! Health checks, as a balancer makes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quietmeter::operator::NodeState;
use quietmeter_deploy::Node;

const CHECK_EVERY: Duration = Duration::from_millis(500);
const CHECK_WITHIN: Duration = Duration::from_millis(1500);

/// Whether a node passed its last health check.
pub struct Health(Arc<AtomicBool>);

impl Health {
    /// That of a node which is never checked.
    pub fn fixed(is_ready: bool) -> Self {
        Self(Arc::new(is_ready.into()))
    }

    /// Checks it until this is dropped.
    pub fn watch(node: &Node) -> Self {
        let health = Self::fixed(true);
        let (node, is_ready) = (node.clone(), Arc::downgrade(&health.0));
        tokio::spawn(async move {
            while let Some(is_ready) = is_ready.upgrade() {
                let state = tokio::time::timeout(CHECK_WITHIN, NodeState::probe(&node)).await;
                is_ready.store(state == Ok(NodeState::Ready), Ordering::Relaxed);
                tokio::time::sleep(CHECK_EVERY).await;
            }
        });
        health
    }

    pub fn is_ready(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
