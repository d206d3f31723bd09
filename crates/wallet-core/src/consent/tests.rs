use super::*;

const CHAT: &str = "/v1/chat/completions";

/// The name of the rate for which a call is refused, once the provider has gone from one table to the other.
fn refused(tables: [String; 2], path: &str, body: &str) -> Option<String> {
    let [old, new] =
        tables.map(|it| PriceTable::from_toml(&format!("base_fee = '$0.000001'\n{it}")).unwrap());
    let request = Request::post(path, body.as_bytes().to_vec()).unwrap();
    let (accepted, quote) = (Accepted::whole(&old), request.quote(&new).unwrap());
    match accepted.check_call(&new, &request, &quote, &SentOn::default()) {
        Ok(passed) => {
            assert!(passed.new.is_empty());
            None
        }
        Err(Error::PriceRise { what, .. }) => {
            let listed = compared(&new, Some(&accepted));
            assert!(
                listed.iter().any(|it| it.accepted != Some(it.amount)),
                "`prices` shows no change"
            );
            what.split('`').nth(1).map(Into::into)
        }
        Err(cause) => panic!("{cause}"),
    }
}

fn model(input: u32, settings: &str) -> String {
    format!(
        "[[routes]]\npath = '{CHAT}'\napi = 'openai-chat'\n\
         [models.m]\ninput = {input}\noutput = 4\ncontext_tokens = 200000\n{settings}"
    )
}

fn chat(bytes: usize) -> String {
    format!(r#"{{"model":"m","messages":[{{"role":"user","content":"{}"}}]}}"#, "a".repeat(bytes))
}

#[test]
fn no_rise_hides_below_the_dearest_tier() {
    let tiered = |(usual, above)| {
        let tier =
            format!("[[models.m.long_context]]\nabove_tokens = {above}\ninput = 5\noutput = 4");
        model(usual, &tier)
    };
    for (after, bytes, rate) in [
        ((1, 8000), 40_000, Some("input above 8000 tokens")),
        ((5, 32_000), 40_000, Some("input")),
        ((1, 8000), 100, None),
        ((2, 32_000), 40_000, None),
        ((1, 36_000), 40_000, None),
    ] {
        let tables = [(1, 32_000), after].map(tiered);
        assert_eq!(refused(tables, CHAT, &chat(bytes)).as_deref(), rate, "{after:?}");
    }
}

#[test]
fn nor_in_what_is_charged_for_a_reply_with_no_report() {
    let (full, longer) = ("unreported = 'full-price'\n", "default_output_tokens = 99000\n");
    let both = format!("{full}{longer}");
    let of_model = |settings: [&str; 2]| refused(settings.map(|it| model(1, it)), CHAT, &chat(9));
    assert_eq!(of_model(["", full]).as_deref(), Some("unreported"));
    assert_eq!([of_model([full, ""]), of_model(["", longer])], [None, None]);
    let dearer = refused([model(1, full), model(2, &both)], CHAT, &chat(9));
    assert_eq!(dearer.as_deref(), Some("unreported"));

    let route = |file: &str| {
        format!(
            "[[routes]]\npath = '/x'\napi = 'per-unit'\nunit_price = 0.002\nmax_units = 600\n\
             request_units = '/n'\nunreported_stream = 'base-fee'\nunreported_file = '{file}'"
        )
    };
    let of_route = |settings: [&str; 2], body| refused(settings.map(route), "/x", body);
    assert_eq!(of_route(["base-fee", "reserve"], "{}").as_deref(), Some("unreported_file"));
    assert_eq!(of_route(["base-fee", "reserve"], r#"{"n":5}"#), None);
    assert_eq!(of_route(["reserve", "base-fee"], "{}"), None);
}
