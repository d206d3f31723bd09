//! The manual against the repository: its links, its indexes, and the paths that it shows.
//!
//! They are here so that they need no build of the product. Its commands are checked in `crates/quietmeter`.

mod page;
mod specification;

use std::fs;
use std::path::PathBuf;

use page::{MANUAL, code, entries, pages, root};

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
