//! The one run-time switch between the kinds of field arithmetic.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Engine(Kind);

/// The kinds with slots are built only by [`Engine::avx2`] and [`Engine::ifma`], which ask the
/// processor. Running their instructions is sound because of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Ifma,
}

impl Engine {
    pub const PORTABLE: Self = Self(Kind::Portable);

    /// `None` if this processor lacks AVX-512 IFMA.
    pub fn ifma() -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma") {
            return Some(Self(Kind::Ifma));
        }
        None
    }

    /// `None` if this processor lacks AVX2.
    pub fn avx2() -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            return Some(Self(Kind::Avx2));
        }
        None
    }

    // Both variables gain nothing, and are off because they only slow the arithmetic. Set them to
    // measure or test what a processor without IFMA or AVX2 does. journal/verifier.md has each
    // engine's figures.
    /// The fastest engine that this processor has. For measuring, `QUIETMETER_NO_IFMA=1` rules out
    /// IFMA, and `QUIETMETER_PORTABLE=1` leaves only blst.
    pub fn detect() -> Self {
        static CHOICE: LazyLock<Engine> = LazyLock::new(|| {
            let is_set = |name| std::env::var_os(name).is_some_and(|v| !v.is_empty() && v != "0");
            let fastest =
                Engine::ifma().filter(|_| !is_set("QUIETMETER_NO_IFMA")).or(Engine::avx2());
            fastest.filter(|_| !is_set("QUIETMETER_PORTABLE")).unwrap_or(Engine::PORTABLE)
        });
        *CHOICE
    }

    /// For too little work to fill the slots, where AVX2 does not beat blst.
    pub fn unless_avx2(self) -> Self {
        if Some(self) == Self::avx2() { Self::PORTABLE } else { self }
    }

    /// Every engine that this processor can run.
    pub fn available() -> impl Iterator<Item = Self> {
        [Some(Self::PORTABLE), Self::avx2(), Self::ifma()].into_iter().flatten()
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            Kind::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma => "ifma",
        }
    }

    /// How many points the engine works on for the price of one.
    pub fn slots(self) -> usize {
        dispatch!(self, T => <T as crate::field::Tower>::SLOTS)
    }

    pub(crate) fn kind(self) -> Kind {
        self.0
    }
}

/// Says that the running test needs an engine that this processor lacks. It writes past the test
/// harness, which hides what a passing test prints.
#[cfg(test)]
pub(crate) fn report_skipped() {
    use std::io::Write;
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    _ = writeln!(std::io::stderr(), "SKIPPED in {test}: this processor lacks the instructions");
}

/// Evaluates `$body` with `$tower` naming the engine's fields.
macro_rules! dispatch {
    ($engine:expr, $tower:ident => $body:expr) => {
        match $engine.kind() {
            $crate::engine::Kind::Portable => {
                type $tower = $crate::portable::Portable;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::engine::Kind::Avx2 => {
                type $tower = $crate::simd::Avx2;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::engine::Kind::Ifma => {
                type $tower = $crate::simd::Ifma;
                $body
            }
        }
    };
}
pub(crate) use dispatch;
