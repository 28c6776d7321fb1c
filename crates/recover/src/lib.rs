//! Lists what the losing side of a divergence did to a database, by comparing three versions of its
//! files: the base, the loser's and the winner's. It knows nothing of nodes or volumes.
//!
//! ```text
//! base   -> the database's program -> sort -+
//! loser  -> the database's program -> sort -+-> compare -> ties -> trial -> the case's folder
//! winner -> the database's program -> sort -+
//! ```
//!
//! Rows stream through files. Memory holds a few rows, and a few bytes for each change.
//!
//! | Module | What it is for |
//! |---|---|
//! | `engine` | SQLite and PostgreSQL: recovering, describing tables, listing rows, and their SQL |
//! | `sandbox`, `scratch` | Running their programs without privileges, and a folder that is always removed |
//! | `files`, `whereabouts`, `super_journal` | Finding the same database in each version, and letting it recover as at its real path |
//! | `schema`, `plan` | What a table is, and how far each can be compared |
//! | `value`, `lines`, `walk` | Rows, and files of them in the order of their keys |
//! | `compare`, `change` | The three-way comparison, and what it finds |
//! | `ties`, `moves`, `copies`, `reuse`, `hidden`, `likeness`, `sieve` | Conflicts that come by way of another row |
//! | `transaction`, `trial`, `applied` | The SQL, trying it on the winner's version, and the mark that it leaves |
//! | `output`, `case` | The folder's files, and the record by which `settle` checks them |

mod applied;
pub mod case;
mod change;
mod compare;
mod copies;
mod engine;
mod files;
mod hidden;
mod likeness;
mod lines;
mod moves;
mod output;
mod plan;
mod progress;
mod reuse;
mod sandbox;
mod schema;
mod scratch;
mod sieve;
pub mod super_journal;
mod ties;
mod transaction;
mod trial;
mod value;
mod walk;
mod whereabouts;

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};

use self::applied::Marks;
use self::case::{Case, Folder, Origin};
use self::engine::Engine;
use self::hidden::{Elsewhere, Hidden};
use self::lines::Sorter;
use self::plan::Plan;
pub use self::progress::Progress;
pub use self::sandbox::Isolation;
use self::schema::Catalogue;
pub use self::scratch::Scratch;
use self::transaction::Transactions;
use self::whereabouts::Whereabouts;

/// Where a database is, inside each version.
#[derive(Clone)]
pub enum Database {
    Sqlite(PathBuf),
    /// Without a name, every database of that cluster is compared.
    Postgres(PathBuf, Option<String>),
}

impl Database {
    pub fn path(&self) -> &Path {
        let (Database::Sqlite(path) | Database::Postgres(path, _)) = self;
        path
    }
}

/// Three folders that the databases may write to, and whose files change their owner.
pub struct Versions<'a> {
    /// Without one, the list has only what the winner lacks or has otherwise, and says so.
    pub base: Option<&'a Path>,
    pub loser: &'a Path,
    pub winner: &'a Path,
    /// They are versions of one file system, and not copies of files, so an inode means the same in each.
    pub share_inodes: bool,
    /// Fails if any read or write of them has failed. A database may take that for the end of its log.
    pub check: &'a dyn Fn() -> Result<()>,
}

pub struct Request<'a> {
    pub database: &'a Database,
    pub versions: Versions<'a>,
    pub origin: Origin,
    pub isolation: Isolation,
    pub scratch: &'a Scratch,
    pub progress: &'a Progress,
}

const NAMES: [&str; 3] = ["the base", "the loser's version", "the winner's version"];

/// Fills the folder, and returns its record and its summary. After an error the folder is empty.
pub fn recover(request: Request<'_>, folder: Folder) -> Result<(Case, String)> {
    let check = request.versions.check;
    // A failed read is the better explanation of any other error.
    fill(request, folder).or_else(|error| check().and(Err(error)))
}

fn fill(request: Request<'_>, folder: Folder) -> Result<(Case, String)> {
    let Request { database, versions, origin, isolation, scratch, progress } = request;
    let path = database.path().display();
    progress.begin("Recovering and checking the database", None);
    let roots = [versions.base, Some(versions.loser), Some(versions.winner)];
    let whereabouts = Whereabouts::find(database, &versions)?;
    let opened = side_by_side(|at| match roots[at].zip(whereabouts.paths[at].as_ref()) {
        Some((root, inside)) => engine::open(database, root, inside, isolation),
        None => Ok(None),
    })?;
    let (engine, loser) = opened[1].as_ref().with_context(|| {
        format!("the loser's version has no {path}; give the path from the top of the volume")
    })?;
    ensure!(loser.tables.iter().any(|it| !it.is_internal), "{path} has no tables on the loser");
    let nothing = Catalogue::default();
    let [base, _, winner] = opened.each_ref().map(|it| it.as_ref().map_or(&nothing, |it| &it.1));
    let plan = Plan::new([versions.base.map(|_| base), Some(loser), Some(winner)], whereabouts);

    progress.begin("Reading", Some("rows"));
    let rows = side_by_side(|at| sort_rows(opened[at].as_ref(), &plan, scratch, progress))?;
    progress.begin("Comparing", Some("rows"));
    let winners_engine = opened[2].as_ref().map(|it| it.0.as_ref());
    let mut marks = Marks::read(winners_engine, &origin).context("in the winner's version")?;
    let (mut changes, facts) = compare::compare(&plan, &rows, &mut marks, scratch, progress)?;
    progress.begin("Following foreign keys", None);
    let mut gaps = Vec::new();
    let mut hidden =
        Hidden { plan: &plan, versions: &rows, facts: &facts, scratch, elsewhere: Elsewhere::Gap };
    if hidden.has_removals(&changes)? {
        let files = whereabouts::other_files(database, &versions)?;
        gaps.extend(files.new_database.map(|file| {
            format!(
                "The loser made the database {file}, and may have moved rows there. Its deletes are listed, without SQL."
            )
        }));
        if plan.gaps.is_empty() && gaps.is_empty() {
            let has_changed = files.any_changed || !loser.unlisted.is_subset(&base.unlisted);
            hidden.elsewhere = if has_changed { Elsewhere::Files } else { Elsewhere::Nothing };
        }
    }
    hidden.spread(&mut changes)?;
    let transactions = Transactions {
        // A winner without the database gets no SQL.
        engine: winners_engine.unwrap_or(engine.as_ref()),
        path: database.path(),
        plan: &plan,
        catalogues: [base, loser, winner],
        marks: &marks,
    };
    progress.begin("Trying the SQL", None);
    gaps.extend(trial::try_all(&transactions, &mut changes, &hidden, scratch)?);
    gaps.extend(marks.gap());
    (versions.check)()?;
    progress.begin("Writing", Some("changes"));
    let found = output::Findings {
        origin,
        database,
        plan: &plan,
        changes: &changes,
        transactions: &transactions,
        gaps,
    };
    output::write(found, folder, progress)
}

fn sort_rows(
    version: Option<&(Box<dyn Engine>, Catalogue)>,
    plan: &Plan<'_>,
    scratch: &Scratch,
    progress: &Progress,
) -> Result<lines::Lines> {
    let (mut sorter, mut line) = (Sorter::new(scratch)?, Vec::new());
    if let Some((engine, catalogue)) = version {
        engine.list_rows(&plan.selections(catalogue), &mut |number, row| {
            let compared = plan.tables.get(number).context("a row is of no table")?;
            ensure!(row.len() == compared.table.columns.len(), "a row has other columns");
            walk::write_row(&mut line, number, compared, row);
            progress.count();
            sorter.add(&line)
        })?;
    }
    sorter.finish()
}

/// Does the same for the base, the loser and the winner, at once.
fn side_by_side<T: Send>(work: impl Fn(usize) -> Result<T> + Sync) -> Result<[T; 3]> {
    let work = &|at: usize| work(at).with_context(|| format!("in {}", NAMES[at]));
    let [base, loser, winner] = thread::scope(|scope| {
        [0, 1, 2].map(|at| scope.spawn(move || work(at))).map(|it| it.join().expect("no panic"))
    });
    let loser = loser?;
    Ok([base?, loser, winner?])
}
