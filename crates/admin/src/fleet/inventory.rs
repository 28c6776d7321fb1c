//! The inventory: a text file with one line for each node, `PAIR HOST:PORT KEY`.
//!
//! Each line stands alone, so that the file can be made by appending, and a mistake in one line
//! costs that node only.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{Result, ensure};
use twinvol_host::directory::settings::check_name;
use twinvol_host::text;
use wildmatch::WildMatch;

use crate::control::admin::client::Endpoint;

const REMEDY: &str = "`twinvol fleet line DIR` on the node prints its line";

#[derive(Debug, Clone)]
pub struct Entry {
    pub line: usize,
    pub(crate) endpoint: Result<Endpoint, String>,
}

/// Each pair's name and lines. No more than two of them have an endpoint.
pub type Inventory = BTreeMap<String, Vec<Entry>>;

/// With the keys as they stand in the file. [`super::later_keys::read_inventory`] has the latest.
pub(super) fn read(path: &Path) -> Result<Inventory> {
    let shown = path.display();
    let advice = format!("pass --inventory, or make that file: {REMEDY}");
    let inventory = parse(&text::read_lossy(path).map_err(|it| text::explain(it, path, &advice))?);
    ensure!(!inventory.is_empty(), "{shown} lists no nodes; {REMEDY}");
    Ok(inventory)
}

/// Keeps the pairs whose names match a pattern, or all if there are none.
pub fn select(mut inventory: Inventory, patterns: &[String]) -> Result<Inventory> {
    let patterns: Vec<_> = patterns.iter().map(|pattern| WildMatch::new(pattern)).collect();
    for pattern in &patterns {
        ensure!(
            inventory.keys().any(|pair| pattern.matches(pair)),
            "no pair in the inventory matches {pattern}; `twinvol fleet status` lists them"
        );
    }
    inventory.retain(|pair, _| patterns.is_empty() || patterns.iter().any(|p| p.matches(pair)));
    Ok(inventory)
}

/// The words of each line that has any before its comment, and its number.
pub(super) fn lines(text: &str) -> impl Iterator<Item = (Vec<&str>, usize)> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let words =
        lines.map(|it| Vec::from_iter(it.split('#').next().unwrap_or(it).split_whitespace()));
    words.zip(1..).filter(|(words, _)| !words.is_empty())
}

fn parse(text: &str) -> Inventory {
    let (mut inventory, mut first_lines) = (Inventory::new(), HashMap::new());
    for (words, line) in lines(text) {
        let pair = check_name(words[0]).unwrap_or_else(|_| format!("line:{line}"));
        let entries = inventory.entry(pair).or_default();
        let endpoint = parse_line(&words).and_then(|endpoint| {
            // A key at two addresses is for the nodes to sort out: only one of them can prove it.
            let node = format!("{} {}", endpoint.address, endpoint.key);
            if let Some(first) = first_lines.get(&node) {
                return Err(repeats(*first));
            }
            if entries.iter().filter(|entry| entry.endpoint.is_ok()).count() == 2 {
                return Err("this pair has two nodes already; give each pair its own name".into());
            }
            first_lines.insert(node, line);
            Ok(endpoint)
        });
        entries.push(Entry { line, endpoint });
    }
    inventory
}

pub(super) fn repeats(first_line: usize) -> String {
    format!("line {first_line} is this same node; remove one of the two")
}

fn parse_line(words: &[&str]) -> Result<Endpoint, String> {
    if words.iter().any(|word| word.contains(char::REPLACEMENT_CHARACTER)) {
        return Err(format!("this {}", text::NOT_UTF_8));
    }
    let [pair, address, key] = words else {
        return Err(format!("this is not PAIR HOST:PORT KEY; {REMEDY}"));
    };
    check_name(pair).map_err(|rule| format!("{pair:?} is no name for a pair; {rule}"))?;
    let key = key.parse().map_err(|_| format!("the third word is not a public key; {REMEDY}"))?;
    Ok(Endpoint { address: address.parse()?, key })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mistake_costs_one_line() {
        let key = |digit: char| format!("ed25519:{}", digit.to_string().repeat(64));
        let text = [
            "# the north".to_owned(),
            format!("york a:1 {} # by the lift", key('1')),
            format!("york b {}", key('2')),
            String::new(),
            format!("york\t[::1]:1 {}", key('3')),
            format!("york c:1 {}", key('4')),
            format!("hull a:1 {}", key('1')),
            "hull b:1 ed25519:12".to_owned(),
            format!("<b> a:1 {}", key('5')),
            "leeds".to_owned(),
            format!("leeds b:1 {}\r", key('4')),
        ];
        let found: Vec<_> = (parse(&text.join("\n")).iter())
            .map(|(pair, entries)| {
                let lines = entries.iter().map(|entry| (entry.line, entry.endpoint.is_ok()));
                format!("{pair} {:?}", Vec::from_iter(lines))
            })
            .collect();
        let expected = [
            "hull [(7, false), (8, false)]",
            "leeds [(10, false), (11, true)]",
            "line:9 [(9, false)]",
            "york [(2, true), (3, false), (5, true), (6, false)]",
        ];
        assert_eq!(found, expected);
    }
}
