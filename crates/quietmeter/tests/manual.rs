//! The manual's commands against the binary. `crates/testkit` has its other checks.

#[path = "../../testkit/tests/pages/page.rs"]
mod page;

use std::process::Command;

use page::code;

fn help(command: &[&str]) -> String {
    let mut binary = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    String::from_utf8(binary.args(command).arg("--help").output().unwrap().stdout).unwrap()
}

/// The first of `words` that the binary would not know, as a subcommand or as an option.
fn unknown<'a>(words: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let (mut command, mut text, mut is_value) = (vec![], help(&[]), false);
    for word in words.take_while(|word| !["--", "#", ">", "|", "&"].contains(word)) {
        let (word, was_value) = (word.trim_matches(['[', ']', ')', '"']), is_value);
        is_value = text.contains(&format!("{word} <"));
        if word.starts_with("--") {
            if !text.split_whitespace().any(|it| it == word) {
                return Some(word);
            }
        } else if !was_value && text.contains("\nCommands:") {
            if !text.lines().any(|line| line.split_whitespace().next() == Some(word)) {
                return Some(word);
            }
            command.push(word);
            text = help(&command);
        }
    }
    None
}

#[test]
fn every_command_and_option_exists() {
    assert_eq!(unknown("wallet --dir w cash".split(' ')), Some("cash"));
    assert_eq!(unknown("node drain --force".split(' ')), Some("--force"));
    let (mut checked, mut wrong) = (0, vec![]);
    for (page, code) in code() {
        for part in code.split("$(") {
            let Some(arguments) = part.trim().strip_prefix("quietmeter ") else { continue };
            checked += 1;
            let word = unknown(arguments.split_whitespace());
            wrong.extend(word.map(|word| format!("{}: {word} in {code}", page.display())));
        }
    }
    assert!(checked > 50 && wrong.is_empty(), "{wrong:#?}");
}
