//! A provider whose prices rise.

use std::sync::{Arc, Mutex};

use quietmeter::local::Shape;
use quietmeter_deploy::{Bundle, NodeRole};
use quietmeter_wallet::{Error, Options};

use super::stand_in::StandIn;
use super::*;

/// Edits every gateway's price file, and waits until the wallet is shown a table with `amount`.
pub async fn reprice(testbed: &Testbed, (from, to): (&str, &str), amount: u64) -> Result<()> {
    let cluster = &testbed.operator.cluster;
    for gateway in cluster.topology.with_role(NodeRole::Gateway) {
        let path = Bundle::open(&cluster.bundle_path(&gateway.name))?.prices_path();
        quietmeter_deploy::files::write(&path, std::fs::read_to_string(&path)?.replace(from, to))?;
    }
    for gateway in testbed.gateways() {
        let url = format!("{gateway}{}", quietmeter_protocol::api::PRICES_PATH);
        let shown =
            async || anyhow::Ok(String::from_utf8(fetch::get(&url).await?.into_body().into())?);
        let has_it = async || Ok(shown().await?.contains(&amount.to_string()).then_some(()));
        eventually("the gateway has the price", has_it).await?;
    }
    let wallet = Wallet::open(&testbed.scratch("w"))?;
    let has_it = async || {
        Ok(wallet
            .price_list(false)
            .await?
            .iter()
            .any(|it| it.amount.nanos() == amount)
            .then_some(()))
    };
    eventually("the relay has the price", has_it).await
}

async fn echo(url: &str) -> Result<Response<Bytes>> {
    fetch::send(http::Request::post(format!("{url}/echo")).body("hello".into())?).await
}

#[tokio::test]
async fn a_rise_is_reported_and_one_past_double_waits_for_consent() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "20").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    assert_eq!(echo(&url).await?.status(), 200);

    reprice(&testbed, (r#"price = "$0.001""#, r#"price = "$0.0019""#), 1_900_000).await?;
    let call = cli.command(&["call", "/echo", "--data", "{}"]).output().await?;
    let said = String::from_utf8(call.stderr)?;
    assert!(call.status.success() && said.contains("from $0.001 to $0.0019"), "{said}");
    // Small steps are measured from what was accepted, and not from each other.
    reprice(&testbed, ("$0.0019", "$0.0021"), 2_100_000).await?;
    assert_fails_with(cli.run(&["call", "/echo", "--data", "{}"]).await, "prices --accept");
    assert_fails_with(cli.run(&["sign", "/echo", "--data", "{}"]).await, "prices --accept");

    reprice(&testbed, ("$0.0021", "$5"), 5 * DOLLAR).await?;
    let refused = echo(&url).await?;
    let body: Value = serde_json::from_slice(refused.body())?;
    assert_eq!((refused.status().as_u16(), &body["error"]["code"]), (402, &"price_rise".into()));
    assert_eq!(post(&url, &chat("no dearer than before"), &[]).await?.status(), 200);
    assert!(cli.run(&["prices"]).await?.contains("POST /echo, each call (was $0.001)"));
    assert_eq!(echo(&url).await?.status(), 402);
    assert!(testbed.operator.audit().await?.charged < u128::from(DOLLAR));

    cli.run(&["prices", "--accept"]).await?;
    assert_eq!(echo(&url).await?.status(), 200);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn no_rise_hides_in_a_minor_rate_a_new_name_or_a_new_route() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let cli = Cli(testbed.scratch("w"));
    let call = async |path| cli.run(&["call", path, "--data", &chat("hello")]).await;
    let cache = ("input = \"$1\"\n", "input = \"$1\"\ncached_input = \"$3\"\n");
    reprice(&testbed, cache, 3 * DOLLAR).await?;
    assert_fails_with(call(CHAT).await, "`cached_input`");
    reprice(
        &testbed,
        ("[models.sim]\ninput = \"$1\"", "[models.\"*\"]\ninput = \"$7\""),
        7 * DOLLAR,
    )
    .await?;
    assert_fails_with(call(CHAT).await, "from $1.00 to $7.00");

    let route = "[[routes]]\npath = \"/new\"\napi = \"per-call\"\nprice = \"$0.0123\"\n[models";
    reprice(&testbed, ("[models", route), 12_300_000).await?;
    // The backend has no such path, but the call was made.
    assert_fails_with(call("/new").await, "status 404");
    reprice(&testbed, ("$0.0123", "$0.123"), 123_000_000).await?;
    assert_fails_with(call("/new").await, "prices --accept");
    Ok(())
}

#[tokio::test]
async fn no_rise_hides_behind_another_spelling_of_the_path() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let cli = Cli(testbed.scratch("w"));
    let dear = "\"/chat/completions\"\napi = \"per-call\"\nprice = \"$9\"";
    reprice(&testbed, ("\"/v1/chat/completions\"\napi = \"openai-chat\"", dear), 9 * DOLLAR)
        .await?;
    let beside = "[[routes]]\npath = '/v1/echo'\napi = 'per-call'\nprice = '$8'\n[models";
    reprice(&testbed, ("[models", beside), 8 * DOLLAR).await?;
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    for path in [CHAT, "/v1/echo"] {
        let request = http::Request::post(format!("{url}{path}")).body(chat("hello").into())?;
        assert_eq!(fetch::send(request).await?.status(), 402, "{path}");
    }
    assert_eq!(echo(&url).await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn no_rise_hides_behind_something_new_in_the_request() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let cli = Cli(testbed.scratch("w"));
    let call = async |path, body| cli.run(&["call", path, "--data", body]).await;
    let more = "[[routes]]\npath = '/new'\napi = 'openai-chat'
        [models.new]\ninput = '$1.5'\noutput = '$1'\ncontext_tokens = 1000
        [models.sim]";
    reprice(&testbed, ("[models.sim]", more), 1_500_000_000).await?;
    reprice(&testbed, ("max_choices = 128", "max_choices = 256"), 1_500_000_000).await?;
    reprice(&testbed, ("\"$4\"", "\"$44\""), 44 * DOLLAR).await?;
    reprice(&testbed, ("\"$0.00001\"", "\"$0.00003\", sim_new = '$0.0007'"), 700_000).await?;
    let many = r#"{"model":"sim","n":200,"max_tokens":1,"messages":[]}"#;
    assert_fails_with(call(CHAT, many).await, "from $4.00 to $44.00");
    let usual = chat("on a new route");
    assert_fails_with(call("/new", &usual).await, "from $4.00 to $44.00");
    let batch = r#"[{"id":1,"method":"sim_work"},{"id":2,"method":"sim_ping"}]"#;
    assert_fails_with(call("/rpc", batch).await, "from $0.00001 to $0.00003");

    let new = r#"{"model":"new","max_tokens":1,"messages":[]}"#;
    reprice(&testbed, ("$0.000001", "$0.000077"), 77_000).await?;
    assert_fails_with(call(CHAT, new).await, "from $0.000001 to $0.000077");
    reprice(&testbed, ("$0.000077", "$0.000001234"), 1234).await?;
    let said = cli.command(&["sign", CHAT, "--data", new]).output().await?;
    assert!(said.status.success() && String::from_utf8(said.stderr)?.contains("new kind of call"));
    Ok(())
}

#[tokio::test]
async fn renewals_go_on_under_their_cap_when_the_base_fee_has_risen() -> Result<()> {
    let epoch = std::time::Duration::from_secs(1);
    let credit = quietmeter_deploy::Credit { epoch, lifetime: 60, ..Default::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    testbed.wallet("w", "1").await?;
    let (dir, said) = (testbed.scratch("w"), Arc::new(Mutex::new(String::new())));
    let open = || {
        let heard = said.clone();
        let progress = Arc::new(move |news: &str| heard.lock().unwrap().push_str(news));
        Wallet::open_with(&dir, Options { progress: Some(progress), ..Options::default() })
    };
    reprice(&testbed, ("$0.000001", "$0.011"), 11_000_000).await?;
    let wallet = open()?;
    let refusal = eventually("a renewal is due", async || Ok(wallet.upkeep().await.err())).await?;
    assert!(matches!(refusal, Error::PriceRise { .. }), "{refusal}");
    assert!(said.lock().unwrap().contains("base fee from $0.000001 to $0.011"));

    common::within_one_epoch(&mut testbed, async |testbed| {
        reprice(testbed, ("$0.011", "$0.0099"), 9_900_000).await?;
        Ok(open()?.upkeep().await?)
    })
    .await?;
    // Notes are kept alive by pages, which have waited until the deposit was ageing. Each costs a cent.
    let history = open()?.history().await?;
    let pages = history
        .iter()
        .filter(|it| it.event == Event::Fee { purpose: quietmeter_wallet::Purpose::Page });
    assert_eq!(pages.map(|it| it.amount).max(), Some(DOLLAR / 100));
    assert_fails_with(pay(&open()?, "hello").await, "prices --accept");
    Ok(())
}

#[tokio::test]
async fn a_route_that_becomes_free_is_called_without_a_spend() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = wallet_via(&testbed, "w", &[&testbed.gateways()[0]]).await?;
    let (free, paid) = ("*\"\napi = \"free\"", "*\"\napi = \"per-call\"\nprice = \"$0.00077\"");
    reprice(&testbed, (free, paid), 770_000).await?;
    wallet.price_list(true).await?;
    reprice(&testbed, (paid, free), FEE).await?;
    // This one is there only once the change before it is.
    reprice(&testbed, ("$0.00001\"", "$0.000017\""), 17_000).await?;
    let model = Request::new(http::Method::GET, "/v1/models/sim", &Default::default(), "".into())?;
    let answer = wallet.call(&model).await?;
    assert!(answer.is_free() && answer.status == 200);
    assert_books_balance(&testbed, &wallet).await
}

/// The wallet has not seen the new prices, and its reserve covers them.
#[tokio::test]
async fn a_rate_that_has_more_than_doubled_is_not_paid_unseen() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let per_call = |price| format!("price = \"${price}\"");
    reprice(&testbed, (&per_call("0.001"), &per_call("0.00101")), 1_010_000).await?;
    wallet.price_list(true).await?;
    reprice(&testbed, (&per_call("0.00101"), &per_call("0.0029")), 2_900_000).await?;
    let refused = wallet.call(&Request::post("/echo", "never")?).await.map(drop);
    assert!(matches!(refused, Err(Error::PriceRise { .. })), "{refused:?}");
    assert_eq!(testbed.all_runs().await?, 0);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_second_rise_is_measured_from_what_was_accepted_before_it_is_fetched() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, echo) = (testbed.wallet("w", "1").await?, Request::post("/echo", "")?);
    reprice(&testbed, ("\"$0.001\"", "\"$0.00101\""), 1_010_000).await?;
    wallet.price_list(true).await?;
    reprice(&testbed, ("$0.00101", "$0.0019"), 1_900_000).await?;
    assert_eq!(wallet.call(&echo).await?.receipt().await?.charge.nanos(), FEE + 1_900_000);
    wallet.price_list(false).await?;
    reprice(&testbed, ("$0.0019", "$0.0029"), 2_900_000).await?;
    let refused = wallet.call(&echo).await.map(drop);
    assert!(matches!(refused, Err(Error::PriceRise { .. })), "{refused:?}");
    assert_eq!(testbed.all_runs().await?, 1);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_gateway_that_lacks_a_cut_in_prices_is_paid_what_was_accepted() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    reprice(&testbed, ("\"$0.001\"", "\"$0.0029\""), 2_900_000).await?;
    wallet.price_list(true).await?;
    let path = quietmeter_protocol::api::PRICES_PATH;
    let table = fetch::get(&format!("{}{path}", stand_in.url)).await?.into_body();
    stand_in.replace(path, str::from_utf8(&table)?.replace("2900000", "1010000").into());
    assert!(wallet.price_list(false).await?.iter().any(|it| it.amount.nanos() == 1_010_000));

    let work = |id| serde_json::json!({"jsonrpc": "2.0", "id": id, "method": "sim_work"});
    let batch = Value::from_iter((0..10).map(work)).to_string();
    for (request, calls) in [(Request::post("/echo", "")?, 1), (Request::post("/rpc", batch)?, 10)]
    {
        let mut answer = wallet.call(&request).await?;
        answer.bytes().await?;
        assert_eq!(answer.receipt().await?.charge.nanos(), FEE + calls * 2_900_000);
    }
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn no_methods_rise_hides_in_a_batch_before_the_prices_are_fetched() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let call = |method| serde_json::json!({"jsonrpc": "2.0", "id": 1, "method": method});
    let batch =
        Request::post("/rpc", Value::from_iter(["sim_ping", "sim_work"].map(call)).to_string())?;
    wallet.call(&batch).await?.bytes().await?;
    reprice(&testbed, ("sim_ping = \"$0.00001\"", "sim_ping = \"$0.00091\""), 910_000).await?;
    let refused = wallet.call(&batch).await.map(drop);
    assert!(matches!(refused, Err(Error::PriceRise { .. })), "{refused:?}");
    assert_eq!(testbed.all_runs().await?, 1);
    Ok(())
}

#[tokio::test]
async fn no_rise_hides_in_the_most_units_of_a_call() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "20").await?;
    let sold = |price, most| format!("\"per-unit\"\nunit_price = \"${price}\"\nmax_units = {most}");
    let (first, wider) = (sold("0.00011", 10), sold("0.00012", 9000));
    reprice(&testbed, ("\"per-call\"\nprice = \"$0.001\"", &first), 110_000).await?;
    wallet.price_list(true).await?;
    reprice(&testbed, (&first, &wider), 120_000).await?;
    wallet.price_list(false).await?;
    assert_fails_with(wallet.call(&Request::post("/echo", "")?).await.map(drop), "`max_units`");

    // An app that asks for more has chosen the amount itself.
    let images = "\"$0.04\"            # an image\nmax_units = 10";
    reprice(&testbed, (images, "\"$0.041\"\nmax_units = 100"), 41_000_000).await?;
    wallet.price_list(false).await?;
    let many = r#"{"model":"sim","prompt":"a","n":30}"#;
    wallet.sign(&Request::post("/v1/images/generations", many)?).await?;
    Ok(())
}

#[tokio::test]
async fn what_is_new_is_accepted_by_its_own_first_call_and_no_other() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let cli = Cli(testbed.scratch("w"));
    let sign = async |(path, body)| cli.run(&["sign", path, "--data", body]).await;
    let more = "[[routes]]\npath = '/first'\napi = 'per-call'\nprice = '$0.001'
        [[routes]]\npath = '/second'\napi = 'per-call'\nprice = '$0.777'
        [[routes]]\npath = '/nodes'\napi = 'json-rpc'\nmethods = { a = '$0.001', b = '$0.777' }
        [models.new]\ninput = '$0.777'\noutput = '$1'\ncontext_tokens = 1000
        [models.sim]";
    reprice(&testbed, ("[models.sim]", more), 777_000_000).await?;
    sign(("/first", "{}")).await?;
    sign(("/nodes", r#"{"id":1,"method":"a"}"#)).await?;
    let others = [
        ("/second", "{}"),
        ("/nodes", r#"{"id":1,"method":"b"}"#),
        (CHAT, r#"{"model":"new","max_tokens":1,"messages":[]}"#),
    ];
    reprice(&testbed, ("$0.777", "$0.00123"), 1_230_000).await?;
    for call in others {
        sign(call).await?;
    }
    reprice(&testbed, ("$0.00123", "$0.777"), 777_000_000).await?;
    for call in others {
        assert_fails_with(sign(call).await, "from $0.00123 to $0.777");
    }
    assert!(cli.run(&["prices"]).await?.contains("POST /second, each call (was $0.00123)"));
    Ok(())
}

#[tokio::test]
async fn a_free_route_does_not_begin_to_cost_the_base_fee() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let call = async |path| {
        wallet.price_list(false).await?;
        let request = Request::new(http::Method::GET, path, &Default::default(), "".into())?;
        wallet.call(&request).await.map(drop)
    };
    let later = "[[routes]]\nmethod = 'GET'\npath = '/later'\napi = \"free\"
        [[routes]]\npath = '/mark'\napi = 'per-call'\nprice = '$0.0123'\n[models.sim]";
    reprice(&testbed, ("[models.sim]", later), 12_300_000).await?;
    call("/later").await?;
    reprice(&testbed, ("api = \"free\"", "api = 'per-call'\nprice = '$0'"), FEE).await?;
    // This one is there only once the change before it is.
    reprice(&testbed, ("$0.0123", "$0.0124"), 12_400_000).await?;
    for path in ["/v1/models/sim", "/later"] {
        let refused = call(path).await;
        assert!(matches!(refused, Err(Error::PriceRise { .. })), "{path}: {refused:?}");
    }
    Ok(())
}

#[tokio::test]
async fn nothing_new_costs_over_twice_the_dearest_of_its_kind_without_consent() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let cli = Cli(testbed.scratch("w"));
    let sign = async |path, body: &str| cli.run(&["sign", path, "--data", body]).await;
    let ask = |model| format!(r#"{{"model":"{model}","max_tokens":1,"messages":[]}}"#);
    let more = "[[routes]]\npath = '/job'\napi = 'per-call'\nprice = '$3'
        [[routes]]\npath = '/nodes'\napi = 'json-rpc'\nmethods = { a = '$0.0021' }
        [[routes]]\npath = '/units'\napi = 'per-unit'\nunit_price = '$0.001'\nmax_units = 1
        [models.fair]\ninput = '$2'\noutput = '$7.5'\ncontext_tokens = 1000
        [models.dear]\ninput = '$2'\noutput = '$9'\ncontext_tokens = 1000
        [models.sim]";
    reprice(&testbed, ("[models.sim]", more), 9 * DOLLAR).await?;
    sign(CHAT, &ask("fair")).await?;
    let dear =
        [(CHAT, &*ask("dear")), ("/job", "{}"), ("/units", "{}"), ("/nodes", r#"{"method":"a"}"#)];
    for (path, body) in dear {
        assert_fails_with(sign(path, body).await, "is new");
    }
    reprice(&testbed, ("$7.5", "$8.5"), 8_500_000_000).await?;
    assert_fails_with(sign(CHAT, &ask("fair")).await, "prices --accept");
    cli.run(&["prices", "--accept"]).await?;
    sign(CHAT, &ask("dear")).await.map(drop)
}

#[tokio::test]
async fn a_small_rise_is_reported_before_it_is_paid() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let notes = std::sync::Arc::new(std::sync::Mutex::new(String::new()));
    let heard = notes.clone();
    let hear = move |note: &str| *heard.lock().unwrap() += note;
    let options = Options { progress: Some(std::sync::Arc::new(hear)), ..Options::default() };
    let (wallet, echo) =
        (Wallet::open_with(&testbed.scratch("w"), options)?, Request::post("/echo", "")?);
    wallet.call(&echo).await?.receipt().await?;
    reprice(&testbed, ("\"$0.001\"", "\"$0.0011\""), 1_100_000).await?;
    assert_eq!(wallet.call(&echo).await?.receipt().await?.charge.nanos(), FEE + 1_100_000);
    let notes = notes.lock().unwrap();
    assert!(notes.contains("from $0.001 to $0.0011"), "{notes}");
    Ok(())
}
