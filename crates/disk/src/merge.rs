//! The union of several sorted streams.

use quietmeter_store_core::Key;

use crate::error::Damage;

pub(crate) type Stream<'a, T> = Box<dyn Iterator<Item = Result<(Key, T), Damage>> + 'a>;

/// Yields records in key order. A shard has about a dozen streams, so a scan beats a heap.
pub(crate) struct Union<'a, T> {
    heads: Vec<((Key, T), Stream<'a, T>)>,
}

impl<'a, T> Union<'a, T> {
    pub fn of(streams: impl IntoIterator<Item = Stream<'a, T>>) -> Result<Self, Damage> {
        let mut heads = Vec::new();
        for mut stream in streams {
            heads.extend(stream.next().transpose()?.map(|head| (head, stream)));
        }
        Ok(Self { heads })
    }

    pub fn pop(&mut self) -> Result<Option<(Key, T)>, Damage> {
        let Some(least) = (0..self.heads.len()).min_by_key(|&index| self.heads[index].0.0) else {
            return Ok(None);
        };
        let (head, stream) = &mut self.heads[least];
        Ok(Some(match stream.next().transpose()? {
            Some(next) => std::mem::replace(head, next),
            None => self.heads.swap_remove(least).0,
        }))
    }
}

/// Turns a stream of batches into a stream of their items.
pub(crate) fn flatten<'a, T: 'a>(
    mut batches: impl Iterator<Item = Result<Vec<(Key, T)>, Damage>> + 'a,
) -> Stream<'a, T> {
    // `flat_map` would move each record several times over.
    let mut batch = Vec::new().into_iter();
    Box::new(std::iter::from_fn(move || {
        while batch.len() == 0 {
            match batches.next()? {
                Ok(next) => batch = next.into_iter(),
                Err(damage) => return Some(Err(damage)),
            }
        }
        batch.next().map(Ok)
    }))
}
