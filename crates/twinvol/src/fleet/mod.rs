//! `twinvol fleet`.

mod args;
mod audit;
mod one_pair;
mod tables;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use twinvol_admin::fleet::condition::Condition;
use twinvol_admin::fleet::site::Site;
use twinvol_admin::fleet::steps::{self, Outcome, Step};
use twinvol_admin::fleet::survey::{Pair, survey};
use twinvol_admin::fleet::{inventory, key_file, later_keys};
use twinvol_admin::http;
use twinvol_admin::report::CopyReport;
use twinvol_host::directory::Directory;
use twinvol_host::directory::changes::{Assignment, check_for_afar};
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::directory::settings::HostPort;
use twinvol_host::system::{memory, net, raise_open_file_limit};
use twinvol_host::units;

pub(super) use self::args::FleetCommand;
use self::args::{Action, Fleet, KeyFile, Resolve};
use super::{confirm, print_json};

pub(super) fn run(command: FleetCommand) -> Result<()> {
    // There is a socket and a thread for each node. Clearing huge pages for those threads' heaps
    // would take a third of the time.
    raise_open_file_limit();
    memory::suit_store_of(0);
    match command {
        FleetCommand::Keygen(file) => keygen(&file.path()?),
        FleetCommand::Line { node, pair, address } => line(&node.directory(), pair, address),
        FleetCommand::Status { fleet, pairs, problems, json } => {
            status(&fleet, &pairs, problems, json)
        }
        FleetCommand::OnePair(command) => one_pair::run(&command),
        FleetCommand::Audit(args) => audit::audit(&args),
        FleetCommand::Serve { fleet, http } => serve(&fleet, &http),
        FleetCommand::Resolve(args) => resolve(args),
        FleetCommand::Set(action) => set(action),
        FleetCommand::Release { action, older_than, copy: ids, in_flight } => {
            let now = units::unix_time();
            let warning = "Each planned copy will be destroyed on each node that has it, for good.";
            act(&action, warning, |pairs, _, saved| {
                let is_planned =
                    |pair: &Pair, copy: &CopyReport| steps::plans_release(saved, pair, copy);
                let is_named =
                    |pair: &Pair, copy: &CopyReport| !ids.is_empty() || is_planned(pair, copy);
                let is_wanted = |pair: &Pair, copy: &CopyReport| {
                    older_than.is_none_or(|least| pair.age_of(copy, now) >= Some(least))
                        && match ids.is_empty() {
                            // They raise no alarm, so nobody may have looked whether one holds a sale.
                            true => copy.in_flight == in_flight || is_planned(pair, copy),
                            false => ids.iter().any(|id| id.to_string() == copy.id),
                        }
                };
                let mut steps =
                    steps::plan_releases(pairs, older_than.is_some(), is_named, is_wanted);
                steps.extend(steps::unknown_copies(pairs, &ids));
                steps
            })
        }
    }
}

impl KeyFile {
    fn path(&self) -> Result<PathBuf> {
        self.key.clone().map_or_else(|| key_file::default_path("operator.key"), Ok)
    }
}

impl Fleet {
    fn inventory_path(&self) -> Result<PathBuf> {
        self.inventory.clone().map_or_else(|| key_file::default_path("inventory"), Ok)
    }

    fn inventory(&self, patterns: &[String]) -> Result<inventory::Inventory> {
        inventory::select(later_keys::read_inventory(&self.inventory_path()?)?, patterns)
    }

    fn survey(&self, inventory: inventory::Inventory, key: &SecretKey) -> Result<Vec<Pair>> {
        let pairs = survey(inventory, key, self.timeout);
        later_keys::remember(&self.inventory_path()?, &pairs);
        Ok(pairs)
    }

    fn secret_key(&self) -> Result<SecretKey> {
        key_file::read(&self.key.path()?)
    }
}

fn keygen(path: &Path) -> Result<()> {
    say!("{}", key_file::read_or_create(path)?.public());
    let path = path.display();
    eprintln!("The secret half is in {path}. On each node: twinvol operator add DIR NAME KEY");
    Ok(())
}

fn line(directory: &Directory, pair: Option<String>, address: Option<HostPort>) -> Result<()> {
    let settings = directory.settings()?;
    let admin = settings.admin.context(
        "this node's admin API is off; turn it on with `twinvol set DIR admin=HOST:PORT`",
    )?;
    let address = match (address, admin.literal()) {
        (None, Some(any)) if any.ip().is_unspecified() => {
            format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), any.port())
        }
        (given, _) => given.unwrap_or(admin).to_string(),
    };
    let (pair, key) = (pair.unwrap_or(settings.volume), directory.key()?.public());
    say!("{pair} {address} {key} # {}", settings.node);
    Ok(())
}

fn status(fleet: &Fleet, patterns: &[String], only_problems: bool, json: bool) -> Result<()> {
    let pairs = fleet.survey(fleet.inventory(patterns)?, &fleet.secret_key()?)?;
    let is_shown = |it: &&Pair| !only_problems || it.condition != Condition::Connected;
    let shown = Vec::from_iter(pairs.iter().filter(is_shown));
    if json {
        let health = pairs.first().map(|worst| worst.condition.health());
        print_json(&json!({ "health": health, "pairs": shown }))?;
    } else {
        say!("{}", tables::status(&pairs, &shown));
    }
    let unasked = pairs.iter().flat_map(|pair| &pair.nodes).filter(|node| node.error.is_some());
    let count = unasked.count();
    ensure!(count == 0, "{count} node(s) could not be asked; each is shown with its reason");
    Ok(())
}

fn serve(fleet: &Fleet, address: &HostPort) -> Result<()> {
    // A missing inventory is better reported now than in a browser.
    fleet.inventory(&[])?;
    let site = Site::new(fleet.inventory_path()?, fleet.secret_key()?, fleet.timeout);
    let listener = net::listen_tcp(address.resolve()?[0])
        .with_context(|| format!("cannot listen on {address}; free it, or pass another --http"))?;
    http::server::start(listener, move |request| site.route(request))?;
    eprintln!("The fleet's page is at http://{address}/");
    loop {
        std::thread::park();
    }
}

fn resolve(Resolve { action, winner, terms }: Resolve) -> Result<()> {
    let wish = terms.resolution(winner);
    let warning =
        "Each planned pair will be resolved. What its loser wrote stays, in a divergence copy.";
    act(&action, warning, |pairs, key, _| steps::plan_resolutions(pairs, &wish, key))
}

fn set(mut action: Action) -> Result<()> {
    let assignments: Vec<Assignment> = action.pairs.iter().flat_map(|it| it.parse()).collect();
    action.pairs.retain(|word| !word.contains('='));
    ensure!(!assignments.is_empty(), "say what to set, like scrub_per_second=4MiB");
    ensure!(
        action.all == action.pairs.is_empty() || (!action.all && action.plan.is_some()),
        "either name the pairs, or pass --all"
    );
    check_for_afar(&assignments)?;
    let warning = "Each planned node will take that up at once, and keep it.";
    act(&action, warning, |pairs, _, _| steps::plan_settings(pairs, &assignments))
}

fn act(
    action: &Action,
    warning: &str,
    plan: impl Fn(&[Pair], &SecretKey, &[Step]) -> Vec<Step>,
) -> Result<()> {
    let saved = action.plan.as_deref().map(read_plan).transpose()?;
    let mut inventory = action.fleet.inventory(&action.pairs)?;
    let mut steps = Vec::new();
    if let Some(saved) = &saved {
        inventory.retain(|pair, _| saved.iter().any(|step| step.pair == *pair));
        let is_unlisted = |step: &&Step| {
            let is_wanted = step.outcome == Outcome::Planned && action.pairs.is_empty();
            is_wanted && !inventory.contains_key(&step.pair)
        };
        let reason = "the inventory has no such pair; use the one that the plan was made with";
        let unlisted = saved.iter().filter(is_unlisted);
        steps.extend(unlisted.map(|step| Step::none(&step.pair, Outcome::Failed, reason)));
    }
    let key = action.fleet.secret_key()?;
    let plan = |inventory| {
        let pairs = action.fleet.survey(inventory, &key)?;
        anyhow::Ok(plan(&pairs, &key, saved.as_deref().unwrap_or_default()))
    };
    steps.extend(plan(inventory.clone())?);
    if let Some(saved) = &saved {
        steps::keep_to(&mut steps, saved);
    }
    let sort = |steps: &mut [Step]| steps.sort_by_key(|step| (step.outcome, step.pair.clone()));
    sort(&mut steps);

    if !action.dry_run && steps.iter().any(|step| step.outcome == Outcome::Planned) {
        confirm(&format!("{}\n{warning}", tables::steps(&steps)), action.yes)?;
        let releasing = steps::releasing(&steps);
        if !action.yes && !releasing.is_empty() {
            inventory.retain(|pair, _| releasing.contains(pair));
            steps::keep_releases_to(&mut steps, &plan(inventory)?);
        }
        steps::carry_out(&mut steps, &key);
        sort(&mut steps);
    }
    if action.json {
        print_json(&steps)?;
    } else {
        say!("{}", tables::steps(&steps));
    }
    if action.dry_run {
        eprintln!("This was a dry run: nothing was changed.");
    }
    let count = steps.iter().filter(|step| step.outcome <= Outcome::Unknown).count();
    ensure!(count == 0, "{count} failed, or may have; each is shown with its reason");
    Ok(())
}

fn read_plan(path: &Path) -> Result<Vec<Step>> {
    let read = || -> Result<_> { Ok(serde_json::from_str(&twinvol_host::text::read(path)?)?) };
    read().with_context(|| {
        format!("cannot use {} as a plan; save one with --dry-run --json", path.display())
    })
}
