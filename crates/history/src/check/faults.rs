//! The faults file, and the situations whose time limit exceeds `RECOVERY_LIMIT`.

use anyhow::{Context, Result, bail, ensure};

use super::deadlines::RECOVERY_LIMIT;

/// From the restart of all machines until everything that their loss delayed has completed.
const COLD_START_LIMIT: f64 = 60.0;
/// Exceeds the time after which a tab of the benchmark closes a silent connection.
const BENCHMARK_SILENCE_TIMEOUT: f64 = 30.0;

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    Ordinary,
    ColdStart,
    /// A gateway's machine vanished without closing its connections.
    SilentGateway,
    /// As `SilentGateway`, and the machine never accepts a connection again.
    DestroyedGateway,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Log,
    Primary,
    Engine,
    Gateway,
}

/// All nodes of `role` on the machine `host`.
#[derive(Clone, Debug)]
struct Target {
    role: Role,
    host: String,
}

/// A fault that was in force between two Unix times.
#[derive(Clone, Debug)]
pub struct Fault {
    start: f64,
    end: f64,
    kind: FaultKind,
    /// `None` stands for every node.
    targets: Option<Vec<Target>>,
}

impl Fault {
    /// Returns the interval from whose end `RECOVERY_LIMIT` counts.
    pub fn get_interval(&self) -> (f64, f64) {
        match self.kind {
            FaultKind::ColdStart => (self.start, self.end + COLD_START_LIMIT - RECOVERY_LIMIT),
            FaultKind::Ordinary | FaultKind::SilentGateway | FaultKind::DestroyedGateway => (self.start, self.end),
        }
    }

    /// As `get_interval`, for the benchmark's deliveries and disconnects.
    pub(super) fn get_benchmark_tab_interval(&self) -> (f64, f64) {
        match self.kind {
            FaultKind::SilentGateway | FaultKind::DestroyedGateway => {
                (self.start, self.end + BENCHMARK_SILENCE_TIMEOUT)
            }
            FaultKind::Ordinary | FaultKind::ColdStart => self.get_interval(),
        }
    }

    fn list_hosts(&self, role: Role) -> impl Iterator<Item = &str> {
        self.targets.iter().flatten().filter(move |target| target.role == role).map(|target| target.host.as_str())
    }

    fn hits_role(&self, role: Role) -> bool {
        self.targets.is_none() || self.list_hosts(role).next().is_some()
    }

    fn hits_gateway(&self, gateway_host: &str) -> bool {
        self.targets.is_none() || self.list_hosts(Role::Gateway).any(|host| host.eq_ignore_ascii_case(gateway_host))
    }

    /// Returns whether the two faults together hit two log machines or two engine machines, which may leave no quorum
    /// or no replica of a partition.
    fn exceeds_redundancy(&self, other: &Fault) -> bool {
        [Role::Log, Role::Engine]
            .into_iter()
            .any(|role| self.list_hosts(role).any(|host| other.list_hosts(role).any(|other_host| other_host != host)))
    }
}

/// Returns the intervals of `faults` in which a tab of a gateway on `gateway_host` may lack healthy nodes.
pub(super) fn list_gateway_intervals(faults: &[Fault], gateway_host: &str) -> Vec<(f64, f64)> {
    let gateway_faults = faults.iter().filter(|fault| fault.hits_gateway(gateway_host));
    gateway_faults.map(Fault::get_interval).chain(list_outage_intervals(faults)).collect()
}

/// As `list_gateway_intervals`, for the benchmark's tabs. Without `gateway_host`, a fault of any gateway counts.
pub(super) fn list_benchmark_tab_intervals(faults: &[Fault], gateway_host: Option<&str>) -> Vec<(f64, f64)> {
    let is_hit = |fault: &&Fault| gateway_host.map_or(fault.hits_role(Role::Gateway), |host| fault.hits_gateway(host));
    faults.iter().filter(is_hit).map(Fault::get_benchmark_tab_interval).chain(list_outage_intervals(faults)).collect()
}

/// Returns the intervals of the `faults` that hit a node on the path of a commit.
pub(super) fn list_writer_intervals(faults: &[Fault]) -> Vec<(f64, f64)> {
    let writer_faults = faults.iter().filter(|fault| fault.hits_role(Role::Log) || fault.hits_role(Role::Primary));
    writer_faults.map(Fault::get_interval).collect()
}

/// Returns the intervals in which `faults` exceed the redundancy of the log or the engines.
///
/// A node is unhealthy until `RECOVERY_LIMIT` after its fault, so consecutive faults can exceed the redundancy too.
fn list_outage_intervals(faults: &[Fault]) -> Vec<(f64, f64)> {
    let mut intervals = Vec::new();
    for (index, fault) in faults.iter().enumerate() {
        let (start, end) = fault.get_interval();
        for other in faults[index..].iter().filter(|other| fault.exceeds_redundancy(other)) {
            let (other_start, other_end) = other.get_interval();
            let later_start = start.max(other_start);
            let earlier_end = end.min(other_end);
            if later_start < earlier_end + RECOVERY_LIMIT {
                intervals.push((later_start, earlier_end));
            }
        }
    }
    intervals
}

/// Returns the Unix time from which the gateways on `gateway_host` are gone for good.
pub(super) fn find_destruction_time(faults: &[Fault], gateway_host: &str) -> Option<f64> {
    let mut destructions = faults.iter().filter(|fault| matches!(fault.kind, FaultKind::DestroyedGateway));
    destructions.find(|fault| fault.hits_gateway(gateway_host)).map(|fault| fault.start)
}

/// Parses one fault `START END [kind=KIND] [nodes=ROLE@HOST,...]` per line. Further words on a line are a comment.
pub fn parse_faults(text: &str) -> Result<Vec<Fault>> {
    text.lines().filter(|line| !line.trim().is_empty()).map(parse_fault).collect()
}

fn parse_fault(line: &str) -> Result<Fault> {
    let mut words = line.split_whitespace().peekable();
    let mut parse_time = || words.next()?.parse().ok().filter(|time: &f64| time.is_finite());
    let (start, end) =
        parse_time().zip(parse_time()).with_context(|| format!("expected two Unix times, found {line:?}"))?;
    ensure!(start <= end, "END precedes START in {line:?}");
    let mut parse_field = |prefix| words.next_if(|word| word.starts_with(prefix))?.strip_prefix(prefix);
    let kind = match parse_field("kind=") {
        None => FaultKind::Ordinary,
        Some("cold-start") => FaultKind::ColdStart,
        Some("silent-gateway") => FaultKind::SilentGateway,
        Some("destroyed-gateway") => FaultKind::DestroyedGateway,
        Some(kind) => bail!("kind is {kind:?}; expected cold-start, silent-gateway or destroyed-gateway"),
    };
    let targets = parse_field("nodes=").map(|list| list.split(',').map(parse_target).collect()).transpose()?;
    ensure!(targets.is_none() || parse_field("kind=").is_none(), "kind= must precede nodes= in {line:?}");
    Ok(Fault { start, end, kind, targets })
}

fn parse_target(text: &str) -> Result<Target> {
    let (role, host) = match text.split_once('@').filter(|(_, host)| !host.is_empty()) {
        Some(("log", host)) => (Role::Log, host),
        Some(("primary", host)) => (Role::Primary, host),
        Some(("engine", host)) => (Role::Engine, host),
        Some(("gateway", host)) => (Role::Gateway, host),
        _ => bail!("a node is {text:?}; expected ROLE@HOST with the role log, primary, engine or gateway"),
    };
    Ok(Target { role, host: host.to_owned() })
}
