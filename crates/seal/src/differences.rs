//! An event stream as *differences*: a [`Form`] once, and then only each event's values.
//!
//! The code is a run of records, and each begins with a number. `docs/spec/calls.md` has the format.

use std::sync::Arc;

use crate::Error;
use crate::binary::{Cursor, put_number, put_string};
use crate::form::{EVENT_BYTES, Form, common_length};

const PADDING: u8 = 0;
/// A string for each of the form's holes follows. It stands for one event.
const VALUES: u8 = 1;
/// The next form: how many bytes it has of the last one's start and of its end, and a string for between them.
const FORM: u8 = 2;
/// Any higher number is followed by so many fewer bytes, which stand for themselves.
const BYTES: u8 = FORM;
/// No record of values or of a form is longer, so a reader holds no more.
const RECORD_BYTES: usize = EVENT_BYTES + 64;

/// Some whole events of one form, as their code.
#[derive(Clone, Copy)]
pub struct Folded<'a> {
    pub form: &'a Arc<Form>,
    /// As [`Form::fold`] wrote it.
    pub code: &'a [u8],
    /// How many bytes the events have.
    pub length: usize,
}

impl Form {
    /// Appends the code of one event from the front of `events`. As [`Self::fit`] otherwise.
    #[inline]
    pub fn fold<'a>(
        &self,
        events: &mut &'a [u8],
        code: &mut Vec<u8>,
        mut each: impl FnMut(usize, &'a [u8]),
    ) -> Option<usize> {
        let before = code.len();
        code.push(VALUES);
        let strings =
            self.fit(events, |hole, value| (put_string(code, value), each(hole, value)).1);
        strings.is_none().then(|| code.truncate(before));
        strings
    }

    /// Undoes that, for any number of events.
    pub fn unfold(&self, code: &[u8], events: &mut Vec<u8>) {
        let mut code = Cursor(code);
        while code.bytes(1).is_ok() {
            self.fill(&mut code, events).expect("the code is of this form");
        }
    }
}

impl<'a> Folded<'a> {
    /// From the `code` of a form that also has the holes whose bits are set in `extra`. If any are, the code without
    /// those goes into `room`. `each` value of each event is shown, with its number in that event.
    #[inline]
    pub fn new(
        form: &'a Arc<Form>,
        (code, extra): (&'a [u8], u16),
        room: &'a mut Vec<u8>,
        mut each: impl FnMut(usize, &[u8]),
    ) -> Self {
        let (mut rest, mut length) = (Cursor(code), 0);
        room.clear();
        while rest.bytes(1).is_ok() {
            length += form.fixed_bytes();
            room.extend((extra != 0).then_some(VALUES));
            for hole in 0..form.values() + extra.count_ones() as usize {
                let value = rest.string().expect("the code is of this form");
                each(hole, value);
                if extra >> hole & 1 == 0 {
                    length += value.len();
                    (extra != 0).then(|| put_string(room, value));
                }
            }
        }
        Self { form, code: if extra == 0 { code } else { room }, length }
    }

    /// The events.
    pub fn unfold(self) -> Vec<u8> {
        let mut events = Vec::with_capacity(self.length);
        self.form.unfold(self.code, &mut events);
        events
    }
}

/// Writes the code of one stream.
#[derive(Clone, Default)]
pub struct Encoder {
    form: Option<Arc<Form>>,
}

/// What went into the code of one piece.
#[derive(Clone, Copy)]
pub(crate) struct Coded {
    /// The bytes of its events' strings, if any event had a form.
    pub strings: Option<usize>,
    /// All of them had the form of the event before.
    pub is_steady: bool,
}

impl Encoder {
    /// Whether any event so far has been a model's.
    pub fn has_a_form(&self) -> bool {
        self.form.is_some()
    }

    /// Appends the code of any bytes. An event that is split between two pieces stands for itself.
    pub(crate) fn put(&mut self, mut piece: &[u8], code: &mut Vec<u8>) -> Coded {
        let mut coded = Coded { strings: None, is_steady: true };
        // What has no form is joined, so that its code is at most four bytes longer.
        let mut bare = 0;
        while bare < piece.len() {
            let (bytes, mut rest) = piece.split_at(bare);
            let (before, whole) = (code.len(), rest);
            let mut fold = |form: &Form, code: &mut _| form.fold(&mut rest, code, |_, _| ());
            let mut strings =
                self.form.as_ref().filter(|_| bare == 0).and_then(|it| fold(it, code));
            if strings.is_none() {
                coded.is_steady = false;
                let event = &whole[..event_length(whole)];
                let Some(form) = Form::of(event) else {
                    bare += event.len();
                    continue;
                };
                put_bytes(bytes, code);
                self.change_to(&form.into(), code);
                strings = self.form.as_ref().and_then(|it| fold(it, code));
                assert!(strings.is_some() && code.len() > before, "an event has its own form");
            }
            *coded.strings.get_or_insert(0) += strings.unwrap_or(0);
            (piece, bare) = (rest, 0);
        }
        put_bytes(piece, code);
        coded
    }

    /// Whether events that are folded by `form` can follow as they are.
    pub fn is_at(&mut self, form: &Arc<Form>) -> bool {
        let Some(own) = &mut self.form else { return false };
        // Once they share it, nobody has to read it again.
        Arc::ptr_eq(own, form) || (own == form).then(|| *own = form.clone()).is_some()
    }

    /// Appends what makes that so.
    pub fn change_to(&mut self, form: &Arc<Form>, code: &mut Vec<u8>) {
        if self.is_at(form) {
            return;
        }
        let (last, next) = (self.form.replace(form.clone()), form.bytes());
        let last = last.as_deref().map_or(&[][..], Form::bytes);
        let start = common_length(last, next);
        let ends = last[start..].iter().rev().zip(next[start..].iter().rev());
        let end = ends.take_while(|(one, other)| one == other).count();
        code.push(FORM);
        [start, end].into_iter().for_each(|number| put_number(code, number));
        put_string(code, &next[start..next.len() - end]);
    }
}

/// Appends the code of bytes that stand for themselves.
pub(crate) fn put_bytes(bytes: &[u8], code: &mut Vec<u8>) {
    if !bytes.is_empty() {
        put_number(code, usize::from(BYTES) + bytes.len());
        code.extend_from_slice(bytes);
    }
}

/// Up to the end of the first blank line, or all.
fn event_length(bytes: &[u8]) -> usize {
    let end = |at: usize| match bytes[at..] {
        [b'\n', b'\n', ..] => Some(at + 2),
        [b'\n', b'\r', b'\n', ..] => Some(at + 3),
        _ => None,
    };
    (0..bytes.len()).find_map(end).unwrap_or(bytes.len())
}

/// Reads the code of one stream. After an error it is of no further use.
pub struct Decoder {
    form: Form,
    /// So many of the next bytes stand for themselves.
    bare: u64,
    /// The start of a record.
    unread: Vec<u8>,
}

impl Default for Decoder {
    fn default() -> Self {
        Self { form: Form::EMPTY, bare: 0, unread: Vec::new() }
    }
}

impl Decoder {
    /// Takes the next of the code, however it was split. It fails once `events` has over `most` bytes.
    pub fn feed(&mut self, code: &[u8], events: &mut Vec<u8>, most: usize) -> Result<(), Error> {
        let mut joined = std::mem::take(&mut self.unread);
        let mut rest =
            if joined.is_empty() { code } else { (joined.extend_from_slice(code), &joined[..]).1 };
        while !rest.is_empty() {
            let (next, before) = (&rest[..rest.len().min(RECORD_BYTES)], events.len());
            let mut cursor = Cursor(next);
            match self.step(&mut cursor, events) {
                Ok(()) if events.len() > most => {
                    return Err(Error::Malformed("its differences stand for too much"));
                }
                Ok(()) => rest = &rest[next.len() - cursor.0.len()..],
                Err(Error::Truncated) if next.len() == RECORD_BYTES => {
                    return Err(Error::Malformed("a record of its differences is too long"));
                }
                Err(Error::Truncated) => {
                    events.truncate(before);
                    self.unread = rest.into();
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Whether the code could end here.
    pub fn is_between_records(&self) -> bool {
        self.bare == 0 && self.unread.is_empty()
    }

    fn step(&mut self, code: &mut Cursor, events: &mut Vec<u8>) -> Result<(), Error> {
        const FALSE_FORM: Error = Error::Malformed("the form of its events is false");
        if self.bare > 0 {
            let bytes = code.bytes(self.bare.min(code.0.len() as u64))?;
            self.bare -= bytes.len() as u64;
            events.extend_from_slice(bytes);
            return Ok(());
        }
        let number = code.number()?;
        match u8::try_from(number) {
            Ok(PADDING) => {
                code.0 = &code.0[code.0.iter().take_while(|it| **it == PADDING).count()..]
            }
            Ok(VALUES) => self.form.fill(code, events)?,
            Ok(FORM) => {
                let (start, end, middle) = (code.number()?, code.number()?, code.string()?);
                let (mut last, mut next) = (Cursor(self.form.bytes()), Form::EMPTY);
                let start = last.bytes(start).or(Err(FALSE_FORM))?;
                let skipped = (last.0.len() as u64).checked_sub(end).ok_or(FALSE_FORM)?;
                let parts = [start, middle, &last.0[skipped as usize..]];
                parts.into_iter().try_for_each(|part| next.push(part)).ok_or(FALSE_FORM)?;
                self.form = next;
            }
            _ => self.bare = number - u64::from(BYTES),
        }
        Ok(())
    }
}
