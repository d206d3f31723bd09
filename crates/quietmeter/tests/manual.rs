//! The manual against the repository: its links, its indexes, and the paths and commands that it shows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// Where the manual's pages are.
const MANUAL: &[&str] = &["README.md", "docs", "crates/lab/README.md", "tests/README.md"];

/// What one Markdown file offers and refers to.
#[derive(Default)]
struct Page {
    anchors: BTreeSet<String>,
    links: Vec<String>,
    /// Inline code, and each line of a code block.
    code: Vec<String>,
}

impl Page {
    fn parse(text: &str) -> Self {
        let (mut page, mut text_since_start) = (Self::default(), String::new());
        for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Heading { .. } | Tag::CodeBlock(_)) => text_since_start.clear(),
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.to_string());
                }
                Event::Text(text) => text_since_start += &text,
                Event::Code(code) => {
                    text_since_start += &code;
                    page.code.push(code.to_string());
                }
                Event::End(TagEnd::Heading(_)) => {
                    let mut anchor = text_since_start.to_lowercase().replace(' ', "-");
                    anchor.retain(|it| it.is_alphanumeric() || "-_".contains(it));
                    page.anchors.insert(anchor);
                }
                Event::End(TagEnd::CodeBlock) => {
                    page.code.extend(text_since_start.replace("\\\n", "").lines().map(Into::into));
                }
                _ => {}
            }
        }
        page
    }
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// Everything below `directory`, but for what tools make.
fn entries(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let is_ours = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_string_lossy();
        !name.starts_with('.') && name != "target" && name != "node_modules"
    };
    let with_children = |path: PathBuf| {
        let children = if path.is_dir() { entries(&path) } else { Vec::new() };
        children.into_iter().chain([path])
    };
    paths.filter(is_ours).flat_map(with_children).collect()
}

fn pages(places: &[&str]) -> BTreeMap<PathBuf, Page> {
    let places = places.iter().map(|place| root().join(place));
    let files = places.flat_map(|it| if it.is_dir() { entries(&it) } else { vec![it] });
    let files = files.filter(|path| path.extension() == Some("md".as_ref()));
    files.map(|path| (path.clone(), Page::parse(&fs::read_to_string(path).unwrap()))).collect()
}

/// Each piece of code in the manual, with its page. The journal shows the code of its own day.
fn code() -> Vec<(PathBuf, String)> {
    let of_page =
        |(path, page): (PathBuf, Page)| page.code.into_iter().map(move |code| (path.clone(), code));
    pages(MANUAL).into_iter().flat_map(of_page).collect()
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let (pages, mut broken) = (pages(&[MANUAL, &["CHANGELOG.md", "journal"]].concat()), vec![]);
    for (path, page) in &pages {
        for link in page.links.iter().filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let has_anchor =
                |it: PathBuf| pages.get(&it).is_some_and(|it| it.anchors.contains(anchor));
            if !target.canonicalize().is_ok_and(|it| anchor.is_empty() || has_anchor(it)) {
                broken.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(pages.len() > 100 && broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_is_in_its_index() {
    for (index, directory) in [
        ("README.md", "docs"),
        ("docs/spec/README.md", "docs/spec"),
        ("journal/README.md", "journal"),
        ("journal/bugs/README.md", "journal/bugs"),
    ] {
        let (index, page) = pages(&[index]).pop_first().unwrap();
        let mut unlisted = pages(&[directory]);
        unlisted.retain(|path, _| *path != index && path.parent() == Some(&root().join(directory)));
        page.links.iter().for_each(|link| _ = unlisted.remove(&index.with_file_name(link)));
        assert!(unlisted.is_empty(), "{} lacks {:#?}", index.display(), unlisted.keys());
    }
}

#[test]
fn every_source_path_and_crate_exists() {
    const TOPS: [&str; 6] = ["crates", "examples", "experiments", "fuzz", "ops", "tests"];
    let all: Vec<_> = TOPS.iter().flat_map(|top| entries(&root().join(top))).collect();
    let (mut checked, mut missing) = (0, vec![]);
    for (page, code) in code() {
        let words: Vec<_> = code.split_whitespace().collect();
        for (index, &word) in words.iter().enumerate() {
            let is_source = word.ends_with(".rs")
                || word.contains("/src/")
                || word.split_once('/').is_some_and(|(top, _)| TOPS.contains(&top));
            let path = match word.strip_prefix("quietmeter-") {
                Some(name) if index > 0 && words[index - 1] == "-p" => format!("crates/{name}"),
                _ if is_source && !word.contains('*') && !word.contains("target/") => word.into(),
                _ => continue,
            };
            checked += 1;
            if !TOPS.contains(&path.trim_end_matches('/'))
                && !all.iter().any(|it| it.ends_with(&path))
            {
                missing.push(format!("{}: {word}", page.display()));
            }
        }
    }
    assert!(checked > 50 && missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_specification_names_every_crate() {
    let (_, page) = pages(&["docs/spec/README.md"]).pop_first().unwrap();
    for entry in fs::read_dir(root().join("crates")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(page.code.contains(&name), "{name} is missing");
    }
}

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
