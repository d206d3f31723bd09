//! When an event means what the one before did, but for its text and its running count. Nothing then needs to read it.

use crate::usage::Report;

/// The members in which servers hide the length of a token behind random letters.
const NOISE: [&[u8]; 2] = [b"obfuscation", b"p"];
/// A longer text with a quote in it could pass for a member such as `usage`, until it is read.
const SHORT_TEXT_BYTES: usize = 6;

/// A part of an event that may differ in the next.
#[derive(Clone, Copy)]
pub struct Variable<'a> {
    /// Of its member. Spaces have none.
    pub name: &'a [u8],
    /// A string's is what stands between its quotes.
    pub value: &'a [u8],
    pub is_string: bool,
}

/// What the variables of such an event must be, if all that lies between them is the same. Each is known by its number.
#[derive(Clone, Copy, Default)]
pub struct Likeness {
    pub(crate) text: u8,
    /// A bit for each that must be empty, such as a reason for finishing.
    empty: u16,
    pub(crate) counts: Option<Counts>,
}

/// The running counts that vLLM and SGLang put behind each token. They rise together.
#[derive(Clone, Copy)]
pub(crate) struct Counts {
    pub output: u8,
    total: u8,
    /// By how much the total, and the output that is billed, exceed the output that is named.
    ahead: [u32; 2],
}

impl Likeness {
    /// From the variables of an event that had text, and the `report` so far if it also had counts.
    pub(crate) fn of(variables: &[Variable], report: Option<Report>) -> Option<Self> {
        let (mut text, mut empty, mut output, mut total) = (None, 0, None, None);
        for (number, Variable { name, value, is_string }) in (0..).zip(variables.iter().copied()) {
            let bit = 1u16.checked_shl(number.into())?;
            let is_the_first = match (is_string, name, value) {
                (true, ..) if NOISE.contains(&name) => true,
                (true, _, []) => (empty |= bit, true).1,
                (true, ..) => !is_misleading(value) && text.replace(number).is_none(),
                (false, b"" | b"created", _) => true,
                (false, ..) if report.is_none() => true,
                (false, b"completion_tokens", _) => {
                    text.is_some() && output.replace((number, count(value)?)).is_none()
                }
                (false, b"total_tokens", _) => total.replace((number, count(value)?)).is_none(),
                (false, ..) => false,
            };
            is_the_first.then_some(())?;
        }
        let counts = |report: Report| {
            let ((output, named), (total, all)) = (output?, total?);
            let ahead = |count: Option<u64>| count?.checked_sub(named.into())?.try_into().ok();
            let ahead = [ahead(report.total)?, ahead(report.output)?];
            (report.total == Some(all.into())).then_some(Counts { output, total, ahead })
        };
        let counts = if let Some(report) = report { Some(counts(report)?) } else { None };
        Some(Self { text: text?, empty, counts })
    }

    /// A bit for each variable that is a count.
    pub fn counts(self) -> u16 {
        self.counts.map_or(0, |it| 1 << it.output | 1 << it.total)
    }

    /// Says of each variable of one event, in their order, whether it may be so.
    #[inline]
    pub fn judge(self) -> impl FnMut(usize, &[u8]) -> bool {
        let mut earlier = None;
        move |number, value| match (self.counts, value) {
            (Some(Counts { output, total, ahead }), _)
                if [output, total].contains(&(number as u8)) =>
            {
                let ahead = if number == usize::from(total) { ahead[0] } else { 0 };
                let named = count(value).and_then(|it| it.checked_sub(ahead)).filter(|it| *it > 0);
                named.is_some_and(|named| *earlier.get_or_insert(named) == named)
            }
            (_, []) => number != usize::from(self.text),
            _ => self.empty >> number & 1 == 0 && !is_misleading(value),
        }
    }
}

impl Counts {
    /// The `report` after an event whose count of output has this `value`.
    pub fn then(self, report: Report, value: &[u8]) -> Report {
        let named = u64::from(count(value).expect("it has been judged"));
        let [total, output] = self.ahead.map(|it| Some(named + u64::from(it)));
        Report { total, output, ..report }
    }
}

fn count(digits: &[u8]) -> Option<u32> {
    let add =
        |sum: u32, digit: &u8| sum.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?);
    digits.iter().try_fold(0, add).filter(|it| *it > 0)
}

#[inline]
fn is_misleading(value: &[u8]) -> bool {
    value.len() > SHORT_TEXT_BYTES && value.contains(&b'"')
}
