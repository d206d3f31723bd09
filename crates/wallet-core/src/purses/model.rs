#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(dead_code)]
pub enum Mistake {
    SpendsAHeldLane,
    IgnoresASurprise,
    ForgetsOpenSpends,
    TrustsAnOldCopy,
    TakesAnUnknownSourceForDust,
    ReusesAShownTicket,
    FilesWithoutAFloor,
    TakesAnyPageForFiled,
    AnyLanePaysForAPursePage,
    ReadsARestsOldPages,
    DropsABusyLane,
    CrossesBeforeAllIsGathered,
    SendsToAGateWithoutAPage,
    ReusesALookedUpTicket,
    SignpostsFirst,
}
