//! How a head's checkpoint moves (P2, N16).
//!
//! A wallet of notes proves one root for many spends, and a slow wallet takes seconds for that. So a root
//! is announced before it becomes the checkpoint, and all wallets change over together.

use quietmeter_protocol::{CHECKPOINT_ROOTS, Head};

/// With the newest root as its checkpoint, unannounced.
pub(crate) fn at_newest(head: Head) -> Head {
    Head { checkpoint: head.height, ahead: 0, ..head }
}

/// With the newest root as its next checkpoint. Wallets may be proving one that is announced, so that stays.
pub(crate) fn announcing(head: Head) -> Head {
    match u8::try_from(head.height - head.checkpoint) {
        Ok(ahead) if head.ahead == 0 => Head { ahead, ..head },
        _ => head,
    }
}

/// With the announced root as its checkpoint.
pub(crate) fn promoted(head: Head) -> Head {
    Head { checkpoint: head.next_checkpoint(), ahead: 0, ..head }
}

/// A head with a new root. However fast roots come, its checkpoint stays well inside the window.
pub(crate) fn kept_near(head: Head, announces: bool) -> Head {
    match head.height - head.next_checkpoint() >= CHECKPOINT_ROOTS {
        true if announces => announcing(promoted(head)),
        true => at_newest(head),
        false => head,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use quietmeter_protocol::{Element, Root};

    use super::*;

    #[test]
    fn in_any_order_a_checkpoint_was_announced_first_and_is_under_32_roots_old() {
        let root = Root(Element::default());
        let first = Head { height: 0, root, size: 0, epoch: 1, checkpoint: 0, ahead: 0 };
        let (mut seen, mut open) = (HashSet::new(), vec![first]);
        while let Some(head) = open.pop() {
            let grown = Head { height: head.height + 1, size: head.size + 1, ..head };
            for next in [kept_near(grown, true), announcing(head), promoted(head)] {
                assert!(next.may_follow(&head) && next.order() >= head.order(), "{next:?}");
                assert!([head.checkpoint, head.next_checkpoint()].contains(&next.checkpoint));
                assert!([head.next_checkpoint(), next.height].contains(&next.next_checkpoint()));
                assert!(next.height - next.checkpoint < 2 * CHECKPOINT_ROOTS, "{next:?}");
                open.extend(Some(next).filter(|it| it.height < 70 && seen.insert(it.order())));
            }
        }
    }
}
