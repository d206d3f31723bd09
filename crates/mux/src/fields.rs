//! A head, or trailers.

/// Fields in the order in which they came, `:method`, `:path` and `:status` among them. Names are in
/// lower case, and neither they nor values hold a line break or a zero.
#[derive(Clone, Default)]
pub struct Fields {
    names: String,
    values: Vec<u8>,
    /// Where each field's name and value end.
    ends: Vec<(usize, usize)>,
}

impl Fields {
    /// None yet, with room for a usual head.
    pub fn with_room() -> Self {
        let (names, values) = (String::with_capacity(128), Vec::with_capacity(256));
        Self { names, values, ends: Vec::with_capacity(8) }
    }

    /// False if HTTP/2 forbids the field, which is then left out.
    pub fn push(&mut self, name: &[u8], value: &[u8]) -> bool {
        let word = name.strip_prefix(b":").unwrap_or(name);
        let is_allowed = |byte: &u8| byte.is_ascii_graphic() && !matches!(byte, b'A'..=b'Z' | b':');
        let is_valid = !word.is_empty()
            && word.iter().all(is_allowed)
            && !value.iter().any(|byte| matches!(byte, 0 | b'\r' | b'\n'));
        if is_valid {
            self.names.push_str(str::from_utf8(name).expect("it is ASCII"));
            self.values.extend_from_slice(value);
            self.ends.push((self.names.len(), self.values.len()));
        }
        is_valid
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.names.capacity() + self.values.capacity() + size_of_val(&self.ends[..])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.ends.iter().scan((0, 0), |starts, &ends| {
            let starts = std::mem::replace(starts, ends);
            Some((&self.names[starts.0..ends.0], &self.values[starts.1..ends.1]))
        })
    }

    /// The first value with this name.
    pub fn get(&self, name: &str) -> Option<&[u8]> {
        self.iter().find_map(|(found, value)| (found == name).then_some(value))
    }

    /// As [`Fields::get`], if the value is text.
    pub fn text(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.get(name)?).ok()
    }

    /// That of a reply.
    pub fn status(&self) -> Option<u16> {
        self.text(":status")?.parse().ok().filter(|status| (100..600).contains(status))
    }
}
