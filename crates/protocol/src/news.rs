//! A public page as its difference from the one that a wallet fetched last.
//!
//! Heads slide along, tiles grow at their ends, and the rest seldom changes. So a page mostly begins with
//! the end of the last. The wallet puts together the very bytes that a whole fetch would give.

/// The request header with [`mark`] of the last page, in hex.
pub const HEADER: &str = "quietmeter-have";
/// That of a reply whose body is [`since`].
pub const STATUS: u16 = 226;
/// Longer pages are always sent whole.
pub const MOST_BYTES: usize = 256 << 10;

const HASH_BYTES: usize = 16;

/// The last bytes of a page.
pub type Mark = [u8; 16];

pub fn mark(page: &[u8]) -> Option<Mark> {
    page.last_chunk().copied().filter(|_| page.len() <= MOST_BYTES)
}

/// Reads the value of [`HEADER`].
pub fn parse_mark(text: &str) -> Option<Mark> {
    hex::FromHex::from_hex(text).ok()
}

fn hash(page: &[u8]) -> [u8; HASH_BYTES] {
    *blake3::hash(page).as_bytes().first_chunk().expect("it is longer")
}

/// How many bytes of `page` end in `mark`, as four bytes, then its hash, and then the rest of it.
pub fn since(mark: &Mark, page: &[u8]) -> Option<Vec<u8>> {
    let page = Some(page).filter(|page| page.len() <= MOST_BYTES)?;
    let kept = memchr::memmem::rfind(page, mark)? + mark.len();
    Some([&(kept as u32).to_le_bytes()[..], &hash(page), &page[kept..]].concat())
}

/// The page, unless it does not begin with the end of `last` after all.
pub fn apply(news: &[u8], last: &[u8]) -> Option<Vec<u8>> {
    let (kept, news) = news.split_first_chunk()?;
    let (whole, added) = news.split_first_chunk()?;
    let start = last.len().checked_sub(u32::from_le_bytes(*kept) as usize)?;
    Some([&last[start..], added].concat()).filter(|page| hash(page) == *whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_gives_the_very_page_or_nothing() {
        let all = Vec::from_iter((0..3000u32).flat_map(u32::to_le_bytes));
        let last = &all[1000..9000];
        let news = |page| since(&mark(last).unwrap(), page);
        for (page, added) in [(last, 0), (&all[1500..9500], 500), (&all[1000..], 3000)] {
            let news = news(page).unwrap();
            assert_eq!((news.len(), apply(&news, last).as_deref()), (20 + added, Some(page)));
        }
        assert_eq!(news(&all[..8000]), None, "an older page");
        let mut changed = last.to_vec();
        changed[7] ^= 1;
        for page in [&changed[..], &all[..9000]] {
            assert_eq!(apply(&news(page).unwrap(), last), None);
        }
        assert_eq!(apply(&[0xff; 19], last), None);
    }
}
