//! How a relay tells gateways what became of the replies that it took (A9).

use std::fmt;

/// On a sealed request, it promises a [`Report`]. On the reply, it has the [`Waybill`].
pub const HEADER: &str = "quietmeter-waybill";
/// `POST`: a line for each [`Report`]. Any gateway passes them on.
pub const PATH: &str = "/quietmeter/v1/waybills";
/// The most that one such request holds.
pub const REPORTS: usize = 512;

/// Names one reply. Only gateways can read it, and no two can be linked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Waybill(pub [u8; 48]);

impl Waybill {
    /// `None` for anything but 96 hex digits.
    pub fn parse(digits: &[u8]) -> Option<Self> {
        hex::FromHex::from_hex(digits).ok().map(Self)
    }
}

impl fmt::Display for Waybill {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}

/// `arrived WAYBILL` or `left WAYBILL`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Report {
    pub waybill: Waybill,
    /// The caller has all of the reply. Otherwise it has closed its connection, or will not say.
    pub has_arrived: bool,
}

impl Report {
    /// `line` has no line feed.
    pub fn parse(line: &str) -> Option<Self> {
        let (word @ ("arrived" | "left"), digits) = line.split_once(' ')? else { return None };
        Some(Self { waybill: Waybill::parse(digits.as_bytes())?, has_arrived: word == "arrived" })
    }

    pub fn to_line(self) -> String {
        format!("{} {}\n", if self.has_arrived { "arrived" } else { "left" }, self.waybill)
    }
}
