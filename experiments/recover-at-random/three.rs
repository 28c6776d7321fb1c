// `recover` on three folders. Build it as crates/recover/examples/three.rs, and name the program in $THREE.
// Then, as root: ties.py FIRST_SEED COUNT, fts.py FIRST_SEED COUNT, or pgties.py. A seed alone prints its case.
use twinvol_recover::case::{Folder, Origin};
use twinvol_recover::{Database, Isolation, Progress, Request, Scratch, Versions, recover};
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let d = std::path::Path::new(&a[2]);
    let database = if a[1] == "pg" { Database::Postgres("db".into(), Some("postgres".into())) } else { Database::Sqlite("db".into()) };
    let [base, loser, winner] = ["base", "loser", "winner"].map(|it| d.join(it));
    let request = Request { database: &database, versions: Versions { base: Some(&base), loser: &loser, winner: &winner }, origin: Origin::default(), isolation: Isolation::Full, scratch: &Scratch::new().unwrap(), progress: &Progress::default() };
    recover(request, Folder::new(&d.join("case")).unwrap()).unwrap();
}
