//! The specification against the code: its rules' labels, and the names that go over HTTP.

use std::collections::BTreeSet;
use std::fs::read_to_string;

use crate::page::{entries, pages, root};

fn specification() -> String {
    let pages = pages(&["docs/spec", "docs/protocol.md", "docs/notes.md", "docs/groth16.md"]);
    pages.keys().map(|path| read_to_string(path).unwrap()).collect()
}

/// The words of `text` that are written like a rule's label, such as S12.
fn labels(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| {
        let number = word.strip_prefix(|it| "ACDFHKLMNORSTUWY".contains(it));
        number.and_then(|it| it.parse().ok()).is_some_and(|it: u8| (1..32).contains(&it))
    })
}

#[test]
fn every_rule_that_is_cited_is_stated_once() {
    let (text, mut stated) = (specification(), BTreeSet::new());
    for label in text.split("**").skip(1).step_by(2).flat_map(labels) {
        assert!(stated.insert(label), "{label} is in bold twice");
    }
    let mut unknown: Vec<_> =
        labels(&text).filter(|it| !stated.contains(it)).map(String::from).collect();
    for path in entries(&root().join("crates")) {
        if path.extension() == Some("rs".as_ref()) {
            let source = read_to_string(&path).unwrap();
            let comments = source.lines().filter(|line| line.trim_start().starts_with("//"));
            let missing = comments.flat_map(labels).filter(|it| !stated.contains(it));
            unknown.extend(missing.map(|label| format!("{label} in {}", path.display())));
        }
    }
    assert!(stated.len() > 100 && unknown.is_empty(), "state these in docs/spec: {unknown:#?}");
}

#[test]
fn every_route_header_and_refusal_is_specified() {
    let text = specification().to_lowercase();
    let source = read_to_string(root().join("crates/protocol/src/api.rs")).unwrap();
    let constants = source.lines().filter(|line| line.starts_with("pub const"));
    let values = constants.filter_map(|line| line.split('"').nth(1));
    let (mut checked, mut missing) = (0, vec![]);
    let mut look_for = |name: &str, before: &[&str]| {
        checked += 1;
        if !before.iter().any(|before| text.contains(&format!("{before}{name}"))) {
            missing.push(name.to_owned());
        }
    };
    for value in values {
        if let Some(route) = value.strip_prefix("/quietmeter/v1/") {
            look_for(route, &["`", "`get ", "`post "]);
        } else if let Some(header) = value.strip_prefix("quietmeter-") {
            look_for(header, &["quietmeter-", "| `"]);
        }
    }
    let codes = source.split_once("pub enum Code {").unwrap().1.split_once('}').unwrap().0;
    for code in codes.lines().filter_map(|line| line.trim().strip_suffix(',')) {
        let letters = code.chars().flat_map(|it| [it.is_uppercase().then_some('_'), Some(it)]);
        look_for(&letters.flatten().skip(1).collect::<String>().to_lowercase(), &[" `"]);
    }
    assert!(checked > 50 && missing.is_empty(), "add these to docs/spec/calls.md: {missing:#?}");
}
