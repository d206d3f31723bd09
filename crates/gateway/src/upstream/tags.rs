//! The tag in an id, which tells any gateway which server has the thing, and under which cache salt.
//!
//! A tag is a keyed hash of the id and of what it says, and then that, encrypted under the hash. So every
//! gateway gives one id the same tag, no caller can move a tag to another id, and two tags do not show
//! whether they name one server.

use std::ops::Range;

use memchr::memmem;

/// What stands between an id and its tag.
const MARK: &str = "_qm";
/// A filter's id is a number, so its tag goes first, behind a digit that keeps any zeros in place.
const IN_A_NUMBER: &str = "0xf";
/// In hexadecimal digits.
const CHECK: usize = 16;
const NAME: usize = 12;
const SALT: usize = 32;
/// The most of an id that its tag covers, which is what a reply's reader keeps of one.
const COVERED_BYTES: usize = 128;
/// The tags of one URL or header that are read.
const TAGS: usize = 128;
/// The places before a tag in a URL at which its id is taken to begin, nearest first.
const STARTS: usize = 32;
/// A tagged number has a one, its id and its check, in the 53 bits that a float holds.
const NUMBER_BITS: u32 = 28;
const NUMBER_CHECK_BITS: u32 = 24;
/// What the tag of a longer number covers beside its digits, so that it goes back as a number.
const WAS_A_NUMBER: &[u8] = b"_number";

fn is_plain(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"_-".contains(byte)
}

/// What every gateway calls a server, and no caller can work out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Name(pub(super) u64);

/// What a tag says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tag {
    pub server: Name,
    pub salt: Option<u128>,
}

/// A tag that a request had.
pub(crate) struct Opened {
    /// The bytes that give way to `bare`, which is no longer.
    pub place: Range<usize>,
    pub bare: String,
    pub tag: Tag,
}

fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

/// The number, if it has the size of a tagged one.
fn long_number(digits: &[u8]) -> Option<u64> {
    number(digits).filter(|it| it >> (NUMBER_BITS + NUMBER_CHECK_BITS) == 1)
}

/// The key that all of a deployment's gateways share.
#[derive(Clone, Copy)]
pub(crate) struct Tags([u8; 32]);

impl Tags {
    /// From the seed of generation 0, so that ids outlast a switch.
    pub fn new(first_seed: &[u8; 32]) -> Self {
        Self(blake3::derive_key("quietmeter tags of ids 1", first_seed))
    }

    fn hash(&self, purpose: u8, parts: &[&[u8]]) -> (u128, u64) {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[purpose]);
        for part in parts {
            hasher.update(&(part.len() as u32).to_le_bytes()).update(part);
        }
        let hash = hasher.finalize();
        let (long, short) = (hash.as_bytes().first_chunk(), hash.as_bytes().last_chunk());
        let (long, short) = long.zip(short).expect("a hash has 32 bytes");
        (u128::from_le_bytes(*long), u64::from_le_bytes(*short))
    }

    pub fn name(&self, (address, prefix): (&str, &str)) -> Name {
        Name(self.hash(0, &[address.as_bytes(), prefix.as_bytes()]).1 >> (64 - 4 * NAME))
    }

    /// What orders the servers for a salt. A caller cannot choose a salt that leads to a given server.
    pub(super) fn lot(&self, salt: u128) -> u64 {
        self.hash(1, &[&salt.to_le_bytes()]).1
    }

    /// The salt of a stored conversation, all of whose turns name this id.
    pub fn salt_of(&self, conversation: &[u8]) -> u128 {
        self.hash(2, &[conversation]).0
    }

    /// It covers the id up to its first character that a client or a URL could spell in another way.
    fn check(&self, id: &[u8], Tag { server, salt }: Tag) -> u64 {
        let covered = &id[..id.iter().take(COVERED_BYTES).take_while(|it| is_plain(it)).count()];
        let salt = salt.map(u128::to_le_bytes);
        self.hash(3, &[covered, &server.0.to_le_bytes(), salt.as_ref().map_or(&[], |it| it)]).1
    }

    /// Encrypts or decrypts.
    fn veil(&self, check: u64, Tag { server, salt }: Tag) -> Tag {
        let (for_salt, for_name) = self.hash(4, &[&check.to_le_bytes()]);
        Tag {
            server: Name(server.0 ^ (for_name >> (64 - 4 * NAME))),
            salt: salt.map(|it| it ^ for_salt),
        }
    }

    fn digits(&self, id: &[u8], tag: Tag) -> String {
        let check = self.check(id, tag);
        let Tag { server: Name(name), salt } = self.veil(check, tag);
        let salt = salt.map(|salt| format!("{salt:0SALT$x}")).unwrap_or_default();
        format!("{check:0CHECK$x}{name:0NAME$x}{salt}")
    }

    fn read(&self, id: &[u8], digits: &[u8]) -> Option<Tag> {
        let digits =
            str::from_utf8(digits).ok().filter(|_| digits.iter().all(u8::is_ascii_hexdigit))?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let (check, name) = (number(&digits[..CHECK])?, number(&digits[CHECK..CHECK + NAME])?);
        let salt = u128::from_str_radix(&digits[CHECK + NAME..], 16).ok();
        let tag = self.veil(check, Tag { server: Name(name), salt });
        (self.check(id, tag) == check).then_some(tag)
    }

    /// What is appended to `id`.
    pub fn suffix(&self, id: &[u8], tag: Tag) -> String {
        [MARK, &self.digits(id, tag)].concat()
    }

    /// Whether `text` could have a tag anywhere.
    pub fn may_be_in(text: &[u8]) -> bool {
        memmem::find(text, MARK.as_bytes()).is_some()
    }

    /// Whether all of `text` could be a tagged number.
    pub fn may_be_a_number(text: &[u8]) -> bool {
        long_number(text).is_some()
    }

    /// Whether `text` could have the tag of a filter's id.
    pub fn may_be_in_a_filter(text: &[u8]) -> bool {
        Self::may_be_in(text) || memmem::find(text, IN_A_NUMBER.as_bytes()).is_some()
    }

    /// For text that begins with a tagged id: the place of its tag, and what that says.
    pub fn find(&self, text: &[u8]) -> Option<(Range<usize>, Tag)> {
        let start = memmem::rfind(text, MARK.as_bytes())?;
        self.read_at(text, start, &text[..start])
    }

    fn read_at(&self, text: &[u8], start: usize, id: &[u8]) -> Option<(Range<usize>, Tag)> {
        let digits = start + MARK.len();
        [CHECK + NAME + SALT, CHECK + NAME].into_iter().find_map(|length| {
            Some((start..digits + length, self.read(id, text.get(digits..digits + length)?)?))
        })
    }

    /// The JSON that a caller gets for an id that is a number. It stays one if it can, for clients with types.
    /// Such a number has no room for its server's name, and is told by trying `all` of them.
    pub fn tag_number(&self, digits: &[u8], server: Name, all: &[Name]) -> String {
        let id = number(digits).filter(|id| id >> NUMBER_BITS == 0);
        let tagged = id.map(|id| self.in_number(id, server).to_string());
        let leads_back = |it: &String| {
            self.open_number(it.as_bytes(), all).is_some_and(|it| it.1.server == server)
        };
        tagged.filter(leads_back).unwrap_or_else(|| {
            let suffix = self.suffix(&[digits, WAS_A_NUMBER].concat(), Tag { server, salt: None });
            format!("\"{}{suffix}\"", digits.escape_ascii())
        })
    }

    fn in_number(&self, id: u64, server: Name) -> u64 {
        let check = self.hash(5, &[&id.to_le_bytes(), &server.0.to_le_bytes()]).1;
        (1 << NUMBER_BITS | id) << NUMBER_CHECK_BITS | check >> (64 - NUMBER_CHECK_BITS)
    }

    fn open_number(&self, digits: &[u8], all: &[Name]) -> Option<(String, Tag)> {
        let tagged = long_number(digits)?;
        let id = (tagged >> NUMBER_CHECK_BITS) ^ 1 << NUMBER_BITS;
        let server = *all.iter().find(|server| self.in_number(id, **server) == tagged)?;
        Some((id.to_string(), Tag { server, salt: None }))
    }

    /// For the value at `place` in a request's `body`, if all of it is a tagged id. Numbers may be those of `servers`.
    pub fn open_value(&self, body: &[u8], place: Range<usize>, servers: &[Name]) -> Option<Opened> {
        let text = &body[place.clone()];
        let Some(start) = memmem::rfind(text, MARK.as_bytes()) else {
            return self.open_number(text, servers).map(|(bare, tag)| Opened { place, bare, tag });
        };
        let read = |id: &[u8]| self.read_at(text, start, id).filter(|(it, _)| it.end == text.len());
        let id = &text[..start];
        if let Some((_, tag)) = read(id) {
            return Some(Opened {
                place: place.start + start..place.end,
                bare: String::new(),
                tag,
            });
        }
        let (_, tag) = read(&[id, WAS_A_NUMBER].concat())?;
        let quotes = usize::from(
            body[..place.start].ends_with(b"\"") && body[place.end..].starts_with(b"\""),
        );
        Some(Opened {
            place: place.start - quotes..place.end + quotes,
            bare: String::from_utf8(id.into()).ok()?,
            tag,
        })
    }

    /// The tags in a request's target or header, where nothing says at which character an id begins.
    pub fn open_all(&self, text: &[u8], servers: &[Name]) -> Vec<Opened> {
        let is_start = |at: &usize| {
            let before = &text[..*at];
            !before.last().is_some_and(is_plain) || matches!(before, [.., b'%', _, _])
        };
        let tag_at = |mark: usize| {
            text.get(mark + MARK.len()..)?
                .get(..CHECK + NAME)?
                .iter()
                .all(u8::is_ascii_hexdigit)
                .then_some(())?;
            let mut ids =
                (0..=mark).rev().filter(is_start).take(STARTS).map(|at| &text[at..mark]).peekable();
            let number = [ids.peek()?, WAS_A_NUMBER].concat();
            // An id may be a whole URL, whose start no request repeats.
            let mut ids = ids.chain([&number[..], b"http", b"https"]);
            let (place, tag) = ids.find_map(|id| self.read_at(text, mark, id))?;
            Some(Opened { place, bare: String::new(), tag })
        };
        let number_at = |start: usize| {
            let place = start..start + text[start..].iter().take_while(|it| is_plain(it)).count();
            self.open_number(&text[place.clone()], servers).map(|(bare, tag)| Opened {
                place,
                bare,
                tag,
            })
        };
        let tags = memmem::find_iter(text, MARK.as_bytes()).take(TAGS).filter_map(tag_at);
        let starts = (0..text.len()).take_while(|_| !servers.is_empty()).filter(is_start);
        let mut found = Vec::from_iter(tags.chain(starts.filter_map(number_at)));
        found.sort_by_key(|it| it.place.start);
        found
    }

    /// What a caller gets in place of a filter's id. One of 16 bytes still fits a number of 256 bits.
    pub fn tag_filter(&self, id: &[u8], server: Name) -> Vec<u8> {
        let tag = Tag { server, salt: None };
        match id.strip_prefix(b"0x") {
            Some(number) => {
                [IN_A_NUMBER.as_bytes(), self.digits(id, tag).as_bytes(), number].concat()
            }
            None => [id, self.suffix(id, tag).as_bytes()].concat(),
        }
    }

    /// The way back.
    pub fn open_filter(&self, tagged: &[u8]) -> Option<(Vec<u8>, Name)> {
        let Some(rest) = tagged.strip_prefix(IN_A_NUMBER.as_bytes()) else {
            return self
                .find(tagged)
                .map(|(place, tag)| (tagged[..place.start].to_vec(), tag.server));
        };
        let (digits, number) = rest.split_at_checked(CHECK + NAME)?;
        let id = [b"0x", number].concat();
        self.read(&id, digits).map(|tag| (id, tag.server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_opens_only_whole_and_on_its_own_id_and_under_its_own_key() {
        let (tags, others) = (Tags::new(&[1; 32]), Tags::new(&[2; 32]));
        for salt in [None, Some(0), Some(u128::MAX)] {
            let tag = Tag { server: tags.name(("a:1", "")), salt };
            let suffix = tags.suffix(b"resp_qm1", tag);
            let tagged = format!("resp_qm1{suffix}").into_bytes();
            assert_eq!(
                tags.find(&[&tagged[..], b":cancel"].concat()),
                Some((8..tagged.len(), tag))
            );
            assert_eq!(others.find(&tagged), None);
            for at in 0..tagged.len() {
                let mut altered = tagged.clone();
                altered[at] = if altered[at] == b'7' { b'8' } else { b'7' };
                assert_eq!((tags.find(&altered), tags.find(&tagged[..at])), (None, None));
            }
            assert_ne!(suffix[3 + CHECK..], tags.suffix(b"resp_qm2", tag)[3 + CHECK..]);
        }
    }

    #[test]
    fn an_id_of_any_shape_is_found_in_a_target() {
        let tags = Tags::new(&[1; 32]);
        let tag = Tag { server: tags.name(("a:1", "")), salt: None };
        for (id, before, after) in [
            ("operations/7", "/v1/operations/7", ":cancel"),
            ("operations/7", "/get?names=a%2Coperations%2F7", "&b=c"),
            ("YQ==", "/jobs/YQ%3D%3D", "/result"),
            ("/jobs/7/", "/jobs/7/", ""),
            ("https://api.example/status?job=7", "/status?job=7", ""),
        ] {
            let target = [before, &tags.suffix(id.as_bytes(), tag), after].concat();
            let [found] = &tags.open_all(target.as_bytes(), &[])[..] else { panic!("{target}") };
            assert_eq!(
                (&found.place, found.tag),
                (&(before.len()..target.len() - after.len()), tag)
            );
        }
    }

    #[test]
    fn a_number_goes_back_to_its_server_as_the_number_that_it_was() {
        let tags = Tags::new(&[1; 32]);
        let all = ["a:1", "b:1"].map(|it| tags.name((it, "")));
        for (id, stays_one) in [
            ("0", true),
            ("268435455", true),
            ("268435456", false),
            ("99999999999999999999", false),
        ] {
            for server in all {
                let json = tags.tag_number(id.as_bytes(), server, &all);
                assert_eq!(json.parse().is_ok_and(|it: u64| it < 1 << 53), stays_one);
                let quotes = usize::from(!stays_one);
                let found =
                    tags.open_value(json.as_bytes(), quotes..json.len() - quotes, &all).unwrap();
                assert_eq!(
                    (found.place, &*found.bare, found.tag.server),
                    (0..json.len(), id, server)
                );
                let mut target = format!("/jobs/{}/result", json.trim_matches('"'));
                let found = tags.open_all(target.as_bytes(), &all).pop().unwrap();
                target.replace_range(found.place, &found.bare);
                assert_eq!((target, found.tag.server), (format!("/jobs/{id}/result"), server));
            }
        }
    }

    /// Users store ids, so their form is frozen.
    #[test]
    fn a_tag_is_what_it_was() {
        let tags = Tags::new(&[1; 32]);
        let tag = Tag { server: tags.name(("gpu-1:8000", "")), salt: Some(7) };
        assert_eq!(
            tags.suffix(b"resp_1", tag),
            "_qmc2ac9d9f3d4de4a90d57e546d3303bb69ad3b5e226b14dd9e3d385ecd040"
        );
    }

    #[test]
    fn a_filters_id_stays_a_number_of_256_bits_with_no_zero_before_it() {
        let (tags, long) = (Tags::new(&[1; 32]), format!("0x{:032x}", 1));
        let server = tags.name(("a:1", ""));
        for id in ["0x0", &long, "a-word"] {
            let tagged = tags.tag_filter(id.as_bytes(), server);
            assert_eq!(tags.open_filter(&tagged), Some((id.into(), server)));
            assert_eq!(tags.open_filter(id.as_bytes()), None);
            let is_a_number =
                tagged.starts_with(b"0xf") && tagged[2..].iter().all(u8::is_ascii_hexdigit);
            assert!(tagged.len() <= 66 && is_a_number == id.starts_with("0x"));
        }
    }
}
