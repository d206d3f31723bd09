use tokio::task::JoinHandle;

use super::*;

const MIB: usize = 1 << 20;

type Budget = super::Budget<()>;
type Holder = super::Holder<()>;

impl Source for () {}

thread_local! {
 static SOURCE: Arc<()> = Arc::default();
}

fn start(connections: usize) -> Arc<Budget> {
    let budget = Budget::new("test", 160 * MIB / limits::COUNTED_SIXTEENTHS * 16, connections);
    let kept = budget.clone();
    tokio::spawn(async move { kept.keep(|| 0).await });
    budget
}

fn connect(budget: &Arc<Budget>) -> Holder {
    budget.connection(SOURCE.with(Arc::clone), 1000)
}

/// Holds `bytes` at `standing` until it is evicted or told to stop.
fn hold(holder: Holder, bytes: usize, standing: Standing) -> JoinHandle<()> {
    tokio::spawn(async move {
        let work = async {
            let paying = (standing != Standing::Unpaid).then(|| holder.paying());
            paying.iter().filter(|_| standing != Standing::Claiming).for_each(|it| it.won());
            if standing == Standing::Delivering {
                holder.settled();
            }
            let mut memory = holder.memory();
            assert!(memory.grow_to(bytes).await);
            holder.must_stop().await;
        };
        holder.clone().unless_evicted(work).await;
    })
}

fn gone(tasks: &[JoinHandle<()>]) -> usize {
    tasks.iter().filter(|task| task.is_finished()).count()
}

async fn a_while() {
    sleep(Duration::from_secs(5)).await;
}

#[tokio::test(start_paused = true)]
async fn memory_comes_from_the_unpaid_first_and_then_from_paid_hoarders() {
    let budget = start(1000);
    let holding = |count, bytes, standing| -> Vec<_> {
        (0..count).map(|_| hold(connect(&budget), bytes, standing)).collect()
    };
    let streams = holding(100, 100 << 10, Standing::Running);
    let claiming = holding(1, 20 * MIB, Standing::Claiming);
    let (unpaid, slow) =
        (holding(5, 9 * MIB, Standing::Unpaid), holding(6, 10 * MIB, Standing::Delivering));
    a_while().await;
    assert_eq!(gone(&unpaid), 0, "nothing is short");

    let (first, second) = (connect(&budget), connect(&budget));
    let (_paying, mut memory) = (first.paying(), first.memory());
    assert!(memory.grow_to(25 * MIB).await);
    assert_eq!((gone(&unpaid), gone(&slow)), (4, 0));
    let (_paying, mut memory) = (second.paying(), second.memory());
    assert!(memory.grow_to(40 * MIB).await);
    assert_eq!((gone(&slow), gone(&streams), gone(&claiming)), (3, 0, 0));
    assert!(!memory.grow_to(150 * MIB).await);
}

#[tokio::test(start_paused = true)]
async fn a_connection_stays_while_one_of_its_streams_pays() {
    let budget = start(32);
    let relay = connect(&budget);
    let stream = hold(relay.stream(12 << 10).unwrap(), 0, Standing::Running);
    let relay = hold(relay, 0, Standing::Unpaid);
    a_while().await;
    let mut flood = Vec::new();
    for _ in 0..200 {
        assert!(budget.room_to_connect().await);
        flood.push(hold(connect(&budget), 0, Standing::Unpaid));
    }
    assert!(gone(&flood) >= 200 - 32 && gone(&[relay, stream]) == 0);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_full_of_paid_calls_says_so_and_gets_everything_back() {
    let budget = start(32);
    let calls: Vec<_> = (0..32).map(|_| hold(connect(&budget), MIB, Standing::Running)).collect();
    a_while().await;
    assert!(budget.is_exhausted() && !budget.room_to_connect().await && gone(&calls) == 0);
    calls.iter().for_each(JoinHandle::abort);
    a_while().await;
    assert!(!budget.is_exhausted() && budget.accounts.lock().is_empty());
    assert_eq!(budget.memory.used.load(Relaxed) + budget.connections.used.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_rush_shortens_the_grace_but_not_for_an_upload_that_may_pay() {
    let budget = start(32);
    let upload = connect(&budget);
    upload.may_pay(true);
    let upload = hold(upload, 2 * MIB, Standing::Unpaid);
    sleep(Duration::from_millis(1)).await;
    budget.rush.store(limits::RUSHING_CONNECTIONS, Relaxed);
    let began = Instant::now();
    for _ in 0..40 {
        assert!(budget.room_to_connect().await);
        hold(connect(&budget), 0, Standing::Unpaid);
    }
    assert!(began.elapsed() < limits::GRACE_TIME && !upload.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_quiet_shared_connection_outlasts_the_uploads_of_its_address() {
    let budget = start(1000);
    let links = [(); 2].map(|()| connect(&budget));
    // An earlier request, which has left it quiet.
    links.iter().for_each(|link| drop(link.stream(0)));
    let open = links.each_ref().map(|link| hold(link.clone(), MIB, Standing::Unpaid));
    sleep(Duration::from_secs(600)).await;
    let upload = |_| hold(links[0].stream(0).unwrap(), 30 * MIB, Standing::Unpaid);
    let uploads = Vec::from_iter((0..6).map(upload));
    a_while().await;
    assert!(gone(&uploads) > 0);
    assert_eq!(gone(&open), 0);
}

#[tokio::test(start_paused = true)]
async fn one_small_stream_keeps_no_connection_open() {
    let budget = start(1000);
    let links = Vec::from_iter((0..135).map(|_| connect(&budget)));
    let _streams = Vec::from_iter(links.iter().map(|link| link.stream(1000)));
    let open = Vec::from_iter(links.iter().map(|link| hold(link.clone(), MIB, Standing::Unpaid)));
    a_while().await;
    drop(links);
    let _upload = hold(connect(&budget), 30 * MIB, Standing::Claiming);
    a_while().await;
    assert!(gone(&open) > 0);
}

/// The longest of twenty waits for a large body's room, beside uploads that stall and come straight back.
async fn longest_wait_beside_a_flood(flood_may_pay: bool) -> Duration {
    let budget = start(10_000);
    for number in 0..600 {
        let budget = budget.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(number)).await;
            loop {
                let upload = connect(&budget);
                upload.may_pay(flood_may_pay);
                _ = hold(upload, MIB / 2, Standing::Unpaid).await;
            }
        });
    }
    a_while().await;
    let mut longest = Duration::ZERO;
    for _ in 0..20 {
        let (caller, began) = (connect(&budget), Instant::now());
        caller.may_pay(true);
        assert!(caller.memory().grow_to(2 * MIB).await, "no room came");
        longest = longest.max(began.elapsed());
        sleep(Duration::from_millis(77)).await;
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn room_that_is_made_goes_to_whoever_may_pay_and_has_waited_longest() {
    let before_unpaid = longest_wait_beside_a_flood(false).await;
    assert!(before_unpaid <= 2 * limits::GRACE_TIME, "{before_unpaid:?}");
    // After eight times its grace, one who waits would have to give way itself.
    let in_its_turn = longest_wait_beside_a_flood(true).await;
    assert!(in_its_turn <= 4 * limits::GRACE_TIME, "{in_its_turn:?}");
}

#[tokio::test(start_paused = true)]
async fn one_who_waits_for_more_than_can_be_found_holds_up_nobody() {
    let budget = start(1000);
    let _claiming = hold(connect(&budget), 130 * MIB, Standing::Claiming);
    let greedy = connect(&budget);
    greedy.may_pay(true);
    tokio::spawn(async move { greedy.memory().grow_to(100 * MIB).await });
    a_while().await;
    let began = Instant::now();
    assert!(connect(&budget).memory().grow_to(5 * MIB).await);
    assert!(began.elapsed() <= limits::GRACE_TIME, "{:?}", began.elapsed());
}

/// A server that shows its stalls.
struct Showing;

impl Source for Showing {
    const SHOWS_STALLS: bool = true;
}

/// With 140 MiB for large holders.
fn showing() -> impl Fn() -> crate::Holder<Showing> {
    let budget = super::Budget::new("test", 160 * MIB / limits::COUNTED_SIXTEENTHS * 16, 1000);
    let (kept, source) = (budget.clone(), Arc::new(Showing));
    tokio::spawn(async move { kept.keep(|| 0).await });
    move || budget.connection(source.clone(), 1000)
}

/// A paid call whose caller takes some of its reply at this `pace`. With none, it waits for its backend.
fn reply(holder: crate::Holder<Showing>, bytes: usize, pace: Option<u64>) -> JoinHandle<()> {
    tokio::spawn(async move {
        let (paying, mut memory) = (holder.paying(), holder.memory());
        paying.won();
        memory.set(bytes);
        let (stall, pause) =
            (pace.map(|_| holder.stall()), Duration::from_secs(pace.unwrap_or(999)));
        while tokio::time::timeout(pause, holder.must_stop()).await.is_err() {
            stall.iter().for_each(crate::Stall::moved);
        }
    })
}

#[tokio::test(start_paused = true)]
async fn a_paid_call_gives_way_only_if_its_caller_has_stopped_reading() {
    let connect = showing();
    let staying = [(40, Some(1)), (1, Some(14)), (40, None)]
        .map(|(mib, pace)| reply(connect(), mib * MIB, pace));
    let unread = [1, 40].map(|mib| reply(connect(), mib * MIB, Some(999)));
    a_while().await;
    let caller = connect();
    let _claiming = caller.paying();
    assert!(!caller.memory().grow_to(100 * MIB).await);
    assert_eq!((gone(&staying), gone(&unread)), (0, 2));
}

#[tokio::test(start_paused = true)]
async fn replies_that_are_read_slowly_cannot_take_the_whole_process_with_them() {
    let connect = showing();
    let slow = Vec::from_iter((0..300).map(|_| reply(connect(), MIB - 1000, Some(1))));
    a_while().await;
    assert_eq!(300 - gone(&slow), 10 * limits::OVERDRAWN_SIXTEENTHS);
}

#[tokio::test(start_paused = true)]
async fn paid_calls_that_wait_for_each_others_memory_all_finish() {
    let connect = showing();
    let grow = async |holder: crate::Holder<Showing>| {
        let (paying, mut memory) = (holder.paying(), holder.memory());
        paying.won();
        for mib in 1..=80 {
            let grown = tokio::select! {
                grown = memory.grow_to(mib * MIB) => grown,
                () = holder.must_stop() => false,
            };
            assert!(grown, "it failed with {mib} MiB");
            sleep(Duration::from_millis(20)).await;
        }
    };
    for call in [(); 4].map(|()| tokio::spawn(grow(connect()))) {
        call.await.unwrap();
    }
}
