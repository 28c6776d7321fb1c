//! The fleet, for people: one row to a pair, so that `grep` and `head` work.

use std::collections::BTreeMap;

use twinvol_admin::fleet::audit::Case;
use twinvol_admin::fleet::steps::{Outcome, Step};
use twinvol_admin::fleet::survey::{Member, Pair};
use twinvol_admin::report::Report;
use twinvol_admin::report::summary::state_name;

/// `pairs` is sorted by condition. Only the `shown` ones get a row.
pub(super) fn status(pairs: &[Pair], shown: &[&Pair]) -> String {
    let health = pairs.first().map_or("OK", |worst| worst.condition.health().name());
    let headline = pairs.chunk_by(|one, other| one.condition == other.condition).map(|alike| {
        let condition = alike[0].condition;
        format!("{:>6} {:<12} {}\n", alike.len(), condition.name(), Pair::advice(alike))
    });
    let mut text = format!("{health}: {} pair(s)\n{}", pairs.len(), String::from_iter(headline));

    let mut versions = BTreeMap::<_, usize>::new();
    for report in pairs.iter().flat_map(|pair| &pair.nodes).flat_map(|node| &node.status) {
        *versions.entry(&report.version).or_default() += 1;
    }
    text.extend(
        versions.iter().map(|(it, nodes)| format!("{nodes:>6} node(s) run twinvol {it}\n")),
    );
    let row = |pair| row(pair, versions.len() > 1);

    let heading =
        ["PAIR", "CONDITION", "UNMIRRORED", "COPIES", "HOLDER", "BACKUP", "FOR", "SELLER", "NODES"]
            .map(String::from);
    let rows = align([heading].into_iter().chain(shown.iter().copied().map(row)).collect());
    text += &format!("\n{}", rows[0]);
    for (row, pair) in rows[1..].iter().zip(shown) {
        text += &format!("\n{row}");
        text.extend(pair.kept_copies().map(|copy| format!("\n    {copy}")));
        text.extend(pair.problems.iter().map(|problem| format!("\n    {problem}")));
    }
    text
}

fn row(pair: &Pair, with_versions: bool) -> [String; 9] {
    let node = |node: &Member| match &node.status {
        Some(Report { status, version, .. }) => {
            let version = if with_versions { format!(" on {version}") } else { String::new() };
            let notes = node.notes().map(|notes| format!(" [{notes}]")).unwrap_or_default();
            format!("{} {}{version}{notes}", node.name(), state_name(status.state))
        }
        None => format!("{} ?", node.name()),
    };
    let if_known = |text| if pair.answering().count() > 0 { text } else { "?".to_owned() };
    [
        pair.pair.clone(),
        pair.condition.name().into(),
        pair.unmirrored(),
        if_known(pair.copies().len().to_string()),
        pair.holder(),
        pair.backup(),
        pair.since(),
        pair.seller(),
        pair.nodes.iter().map(node).collect::<Vec<_>>().join(", "),
    ]
}

/// `steps` is sorted by outcome.
pub(super) fn steps(steps: &[Step]) -> String {
    let row = |Step { pair, outcome, action, detail, .. }: &Step| {
        let action = action.as_ref().map_or(String::new(), |action| format!("{action}: "));
        [pair.clone(), outcome.name().into(), action + detail]
    };
    // What matters comes last, next to the totals and the question.
    let (idle, busy): (Vec<_>, Vec<_>) =
        steps.iter().partition(|step| step.outcome == Outcome::Unchanged);
    let rows = align(idle.into_iter().chain(busy).map(row).collect());
    let totals = (steps.chunk_by(|one, other| one.outcome == other.outcome))
        .map(|alike| format!("{} {}", alike.len(), alike[0].outcome.name()));
    format!("{}\nIn all: {}.", rows.join("\n"), Vec::from_iter(totals).join(", "))
}

pub(super) fn cases<'a>(cases: impl Iterator<Item = &'a Case>) -> String {
    let row = |case: &Case| {
        let by = case.settled_by.as_deref().unwrap_or("-");
        let steps = case.steps.iter().map(|step| match &step.time {
            Some(time) => format!("\n    {time}  {}", step.text),
            None => format!("\n    {}", step.text),
        });
        let rest = by.to_owned() + &String::from_iter(steps);
        [&*case.pair, case.kind.into(), case.standing.into(), &rest].map(String::from)
    };
    let heading = ["PAIR", "CASE", "STANDING", "SETTLED BY"].map(String::from);
    align([heading].into_iter().chain(cases.map(row)).collect()).join("\n")
}

fn align<const N: usize>(rows: Vec<[String; N]>) -> Vec<String> {
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let pad = |row: &[String; N]| {
        let cells = row[..N - 1]
            .iter()
            .zip(widths)
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()));
        String::from_iter(cells) + &row[N - 1]
    };
    rows.iter().map(pad).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_cannot_crash_the_table_with_a_long_holder() {
        let rows = vec![["x".repeat(70_000), "a".into()], ["y".into(), "b".into()]];
        assert_eq!(super::align(rows)[1].len(), 70_003);
    }
}
