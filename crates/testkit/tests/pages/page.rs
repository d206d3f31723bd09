//! Reads the manual.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// Where the manual's pages are.
pub const MANUAL: &[&str] = &[
    "README.md",
    "docs",
    "crates/lab/README.md",
    "tests/README.md",
    "examples/checkout/README.md",
];

/// What one Markdown file offers and refers to.
#[derive(Default)]
pub struct Page {
    pub anchors: BTreeSet<String>,
    pub links: Vec<String>,
    /// Inline code, and each line of a code block.
    pub code: Vec<String>,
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

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// Everything below `directory`, but for what tools make.
pub fn entries(directory: &Path) -> Vec<PathBuf> {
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

pub fn pages(places: &[&str]) -> BTreeMap<PathBuf, Page> {
    let places = places.iter().map(|place| root().join(place));
    let files = places.flat_map(|it| if it.is_dir() { entries(&it) } else { vec![it] });
    let files = files.filter(|path| path.extension() == Some("md".as_ref()));
    files.map(|path| (path.clone(), Page::parse(&fs::read_to_string(path).unwrap()))).collect()
}

/// Each piece of code in the manual, with its page. The journal shows the code of its own day.
pub fn code() -> Vec<(PathBuf, String)> {
    let of_page =
        |(path, page): (PathBuf, Page)| page.code.into_iter().map(move |code| (path.clone(), code));
    pages(MANUAL).into_iter().flat_map(of_page).collect()
}
