//! Both sides keep books through a cut and power losses, and `recover` must list the loser's exactly.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use twinvol_rig::{PATIENCE, Side};

use super::{Depot, holds, list};
use crate::bookings::{self, Books};
use crate::databases::{Database, Databases};
use crate::ledger::Sales;
use crate::oddities::{self, Oddities};
use crate::score::Promise;
use crate::shell::require;

const DATABASES: [(Database, [&str; 2]); 2] = [
    (Database::Postgres, ["--postgres", "postgres"]),
    (Database::Sqlite, ["--sqlite", "sales.db"]),
];

/// For each of those.
type Ledgers = [Books; 2];

pub(crate) fn play(depot: &mut Depot, winner: Side) -> Result<()> {
    play_with(depot, winner, &[])
}

pub(crate) fn play_with_oddities(depot: &mut Depot, winner: Side) -> Result<()> {
    play_with(depot, winner, &DATABASES.map(|(it, _)| (it, oddities::of(it))))
}

/// The clerks sell all the while, so each power loss strikes in mid-sale.
fn play_with(depot: &mut Depot, winner: Side, odd: &[(Database, &Oddities)]) -> Result<()> {
    let (loser, mut base) = (winner.other(), Ledgers::default());
    depot.open(winner)?;
    depot.go_idle(winner)?;
    for (database, _) in DATABASES {
        depot.databases(winner)?.query(database, bookings::SCHEMA)?;
    }
    for (database, it) in odd {
        depot.databases(winner)?.query(*database, it.base)?;
    }
    depot.keep_books(winner, &mut base)?;
    depot.close_or_crash(winner);
    depot.await_level()?;
    let sold_before = depot.ledger.lock().volume(loser).clone();

    depot.separate()?;
    let mut books = [base.clone(), base.clone()];
    for side in [winner, loser] {
        depot.open(side)?;
        for (database, it) in odd {
            depot.office(side).context("nothing is mounted")?.rest()?;
            depot
                .databases(side)?
                .query(*database, if side == winner { it.winner } else { it.loser })?;
        }
        depot.keep_books(side, &mut books[side.index()])?;
    }
    for side in [loser, depot.any_side()] {
        depot.power_loss(&[side])?;
        depot.revive(side)?;
        depot.open(side)?;
        depot.keep_books(side, &mut books[side.index()])?;
    }
    depot.power_loss(&[loser])?;
    depot.revive(loser)?;
    // While the winner sells, a slow machine can leave the other node behind, where `recover` is refused.
    depot.go_idle(winner)?;
    depot.heal();
    Side::BOTH.into_iter().try_for_each(|side| depot.await_state(side, "diverged").map(drop))?;
    let sold = &*depot.ledger.lock().volume(loser) - &sold_before;
    let expected = [0, 1].map(|at| {
        bookings::expect(&base[at], &books[loser.index()][at], &books[winner.index()][at])
    });

    let is_early = depot.one_in(2);
    if !is_early {
        depot.choose(winner)?;
    }
    let (mut cases, mut listed) = (Vec::new(), Sales::new());
    for ((_, flags), (entries, _)) in DATABASES.iter().zip(&expected) {
        let (case, found) = depot.recover(loser, flags).context(Promise::ListsExactly)?;
        depot.check_list(&found, entries);
        let sales = found.iter().filter(|it| it["table"] == "sales" && it["change"] == "insert");
        listed.extend(sales.filter_map(|it| it["key"]["ticket"].as_u64()));
        cases.push((case, found));
    }
    depot.check_sales(Promise::ListsExactly, &sold, &listed, "in the list");
    let others = &listed & depot.ledger.lock().volume(winner);
    depot
        .check(Promise::ListsExactly, others.is_empty(), || format!("{others:?} are the winner's"));
    if is_early {
        depot.reach("lists made before `resolve`");
        depot.choose(winner)?;
    }

    let copy = depot.copies(winner)?.pop().context("there is no copy")?;
    for (at, (case, found)) in cases.iter().enumerate() {
        let contents =
            depot.apply(winner, DATABASES[at].0, case, found).context(Promise::AppliesOnce)?;
        let wanted = expected[at].1.contents();
        depot.check(Promise::AppliesOnce, contents == wanted, || {
            format!("{contents}is not\n{wanted}")
        });
        let (side, case) = (depot.any_side(), case.to_string_lossy());
        let words = ["settle", copy["id"].as_str().unwrap_or_default(), "--evidence", &case];
        require(depot.run(side, &words)?).context(Promise::ListsExactly)?;
    }
    for (database, it) in odd {
        let found =
            depot.databases(winner)?.query(*database, it.query).context(Promise::AppliesOnce)?;
        depot.check(Promise::AppliesOnce, found == it.expected, || {
            format!("{database:?} has {found}")
        });
    }
    // The round's audit now looks for them in the volume itself.
    depot.ledger.lock().volume(winner).extend(sold);
    depot.sell(winner)
}

/// The loser keeps books in one database and writes nothing else, so its voids must go in with all the rest.
pub(crate) fn play_with_voids(depot: &mut Depot, winner: Side) -> Result<()> {
    let loser = winner.other();
    depot.open(winner)?;
    for (at, (database, flags)) in DATABASES.iter().enumerate() {
        depot.go_idle(winner)?;
        for (database, _) in DATABASES {
            depot.databases(winner)?.query(database, bookings::SCHEMA)?;
        }
        let mut base = Ledgers::default();
        depot.keep_books(winner, &mut base)?;
        depot.close(winner)?;
        depot.await_level()?;
        depot.separate()?;
        depot.open(winner)?;

        let (mut books, mut sql) = (base[at].clone(), String::new());
        for count in 0.. {
            if count >= 40 && books.lacks_any_of(&base[at]) {
                break;
            }
            sql += &books.transact(&mut depot.rng);
        }
        let client = depot.any_client();
        depot.await_status(loser, "that the volume is free", |it| !holds(it, winner))?;
        let mut office = depot.attach(loser, client, PATIENCE)?;
        office.mount("rw", PATIENCE)?;
        office.query_alone(*database, &sql)?;
        office.close(PATIENCE)?;
        depot.go_idle(winner)?;
        depot.heal();
        Side::BOTH
            .into_iter()
            .try_for_each(|side| depot.await_state(side, "diverged").map(drop))?;
        depot.choose(winner)?;

        let (case, found) = depot.recover(loser, flags).context(Promise::ListsExactly)?;
        let deletes = found.iter().filter(|it| it["change"] == "delete" && it["conflict"] == false);
        depot.score.reach("deletes that the SQL applied", deletes.count());
        let contents =
            depot.apply(winner, *database, &case, &found).context(Promise::AppliesOnce)?;
        let wanted = books.contents();
        depot.check(Promise::AppliesOnce, contents == wanted, || {
            format!("{contents}is not\n{wanted}")
        });
        let copy = depot.copies(winner)?.pop().context("there is no copy")?;
        let id = copy["id"].as_str().unwrap_or_default();
        require(depot.run(winner, &["settle", id, "--evidence", &case.to_string_lossy()])?)?;
        require(depot.run(winner, &["release", id, "--yes"])?)?;
    }
    depot.sell(winner)
}

impl Depot {
    fn databases(&self, side: Side) -> Result<&Databases> {
        self.office(side).context("nothing is mounted")?.databases()
    }

    fn keep_books(&mut self, side: Side, ledgers: &mut Ledgers) -> Result<()> {
        // SQLite's clerk would give up at a locked database.
        self.office(side).context("nothing is mounted")?.rest()?;
        for ((database, _), books) in DATABASES.iter().zip(ledgers) {
            let sql = String::from_iter((0..40).map(|_| books.transact(&mut self.rng)));
            self.databases(side)?.query(*database, &sql)?;
        }
        self.sell(side)
    }

    fn choose(&mut self, winner: Side) -> Result<()> {
        let words = ["resolve", "--winner", winner.name(), "--disconnect-clients", "--yes"];
        require(self.run(winner, &words)?)?;
        self.ledger.lock().resolved(winner);
        self.await_level()
    }

    fn recover(&mut self, loser: Side, flags: &[&str; 2]) -> Result<(PathBuf, Vec<Value>)> {
        let (side, case) = (self.any_side(), self.fresh_path("case"));
        let words = ["recover", loser.name(), flags[0], flags[1], "--out", &case.to_string_lossy()];
        require(self.run(side, &words)?)?;
        let found: Value = serde_json::from_slice(&fs::read(case.join("changes.json"))?)?;
        Ok((case, list(&found).to_vec()))
    }

    fn check_list(&mut self, found: &[Value], expected: &[Value]) {
        let found =
            found.iter().filter(|it| bookings::TABLES.iter().any(|table| it["table"] == *table));
        let fields = ["table", "key", "change", "before", "after", "conflict"];
        let entries = Vec::from_iter(found.clone().map(|it| json!(fields.map(|name| &it[name]))));
        for it in found {
            let (change, reason) = (it["change"].as_str(), it["reason"].as_str());
            let situation =
                format!("listed: {}, {}", change.unwrap_or("?"), reason.unwrap_or("no conflict"));
            self.score.reach(&situation, 1);
        }
        self.check(Promise::ListsExactly, entries == expected, || {
            let only = |these: &[Value], those: &[Value]| {
                json!(Vec::from_iter(these.iter().filter(|it| !those.contains(it))))
            };
            format!("it lacks {}, and has {}", only(expected, &entries), only(&entries, expected))
        });
    }

    /// Returns the books afterwards.
    fn apply(
        &self,
        side: Side,
        database: Database,
        case: &Path,
        found: &[Value],
    ) -> Result<String> {
        let (databases, sql) = (self.databases(side)?, case.join("changes.sql"));
        databases.apply(database, &sql)?;
        ensure!(databases.apply(database, &sql).is_err(), "{} applies twice", sql.display());
        // Both sides have counted their sales in the same rows, and that is left to the operator.
        for till in found.iter().filter(|it| it["table"] == "tills" && it["conflict"] == true) {
            let (before, after) = (&till["before"], &till["after"]);
            let sold = format!("sold + {} - {}", after["sold"], before["sold"]);
            let sql = format!("UPDATE tills SET sold = {sold} WHERE till = {}", after["till"]);
            databases.query(database, &sql)?;
        }
        databases.query(database, bookings::CONTENTS)
    }
}
