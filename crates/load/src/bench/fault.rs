//! The syntax of `--fault`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail};
use humantime::parse_duration;

pub const SYNTAX_HELP: &str = "\
Inject a fault at TIME after the start of the measured window, such as 20s:kill:engine. Repeatable.
NODE is a node's name, a role (its first node; for `primary` the active one), `log-leader`,
or `zone` (every node of the first zone).

  TIME:kill:NODE                      SIGKILL; the supervisor restarts the node
  TIME:terminate:NODE                 SIGTERM
  TIME:erase:NODE                     SIGKILL, and delete the node's data directory
  TIME:pause:NODE:DURATION            SIGSTOP, then SIGCONT
  TIME:rolling-restart[:ROLE]         SIGTERM to each node in turn, once the previous one is ready
  TIME:upgrade:FILE[:ROLE]            The same, and each node restarts as FILE; engines get empty disks.
                                      It stops an unfinished earlier upgrade. ROLE may be `zone`
  TIME:finalize-upgrade               Raise the cluster version, once the earlier upgrades have ended
  TIME:deploy:DIR                     Deploy that application
  TIME:surge:commits:F:DURATION       Multiply the commit rate by F
  TIME:surge:churn:F:DURATION         Multiply the rates of new subscriptions and connections by F
  TIME:rewind:DURATION                Discard about that much of the newest commits
  TIME:failover:DURATION              Promote the standby primary, which lags by about that much. PostgreSQL's needs 0s
  TIME:reconnect                      All tabs reconnect at once
  TIME:stop-reading:PERCENT%:DURATION That share of the tabs stops reading
  TIME:withhold:TABLE:PERCENT%:DURATION
                                      No engine receives TABLE's streams in that share of the partitions
  TIME:external[:NAME,...]            Mark the time and the nodes of a fault that you inject yourself";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SurgeKind {
    Commits,
    Churn,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultAction {
    Kill {
        node: String,
    },
    Terminate {
        node: String,
    },
    Erase {
        node: String,
    },
    Pause {
        node: String,
        duration: Duration,
    },
    RollingRestart {
        role: Option<String>,
    },
    Upgrade {
        executable: PathBuf,
        role: Option<String>,
    },
    FinalizeUpgrade,
    /// `BenchOptions::validate` sets `changed_queries`, the names of those that differ from the previous application.
    Deploy {
        directory: PathBuf,
        changed_queries: Vec<String>,
    },
    Surge {
        kind: SurgeKind,
        factor: f64,
        duration: Duration,
    },
    Rewind {
        distance: Duration,
    },
    Failover {
        lag: Duration,
    },
    Reconnect,
    StopReading {
        share: f64,
        duration: Duration,
    },
    Withhold {
        table: String,
        share: f64,
        duration: Duration,
    },
    External {
        node_names: Vec<String>,
    },
}

impl FaultAction {
    pub fn is_process_fault(&self) -> bool {
        self.is_signal() || matches!(self, Self::RollingRestart { .. } | Self::Upgrade { .. })
    }

    /// Returns whether the action signals its nodes at once.
    pub fn is_signal(&self) -> bool {
        matches!(self, Self::Kill { .. } | Self::Terminate { .. } | Self::Erase { .. } | Self::Pause { .. })
    }

    /// Returns the `NODE` or `ROLE` argument.
    pub fn get_node_selector(&self) -> Option<&str> {
        match self {
            Self::Kill { node } | Self::Terminate { node } | Self::Erase { node } | Self::Pause { node, .. } => {
                Some(node)
            }
            Self::RollingRestart { role } | Self::Upgrade { role, .. } => role.as_deref(),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Fault {
    /// Relative to the start of the measured window.
    pub time: Duration,
    pub action: FaultAction,
    text: String,
}

impl Fault {
    pub fn get_end_time(&self) -> Duration {
        match self.action {
            FaultAction::Pause { duration, .. }
            | FaultAction::Surge { duration, .. }
            | FaultAction::Withhold { duration, .. }
            | FaultAction::StopReading { duration, .. } => self.time.saturating_add(duration),
            _ => self.time,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let fields: Vec<_> = text.split(':').collect();
        let action = match fields[1..] {
            ["kill", node] => FaultAction::Kill { node: node.into() },
            ["terminate", node] => FaultAction::Terminate { node: node.into() },
            ["erase", node] => FaultAction::Erase { node: node.into() },
            ["pause", node, duration] => FaultAction::Pause { node: node.into(), duration: parse_duration(duration)? },
            ["rolling-restart"] => FaultAction::RollingRestart { role: None },
            ["rolling-restart", role] => FaultAction::RollingRestart { role: Some(role.into()) },
            ["upgrade", file] => FaultAction::Upgrade { executable: file.into(), role: None },
            ["upgrade", file, role] => FaultAction::Upgrade { executable: file.into(), role: Some(role.into()) },
            ["finalize-upgrade"] => FaultAction::FinalizeUpgrade,
            ["deploy", directory] => FaultAction::Deploy { directory: directory.into(), changed_queries: Vec::new() },
            ["surge", kind @ ("commits" | "churn"), factor, duration] => FaultAction::Surge {
                kind: if kind == "commits" { SurgeKind::Commits } else { SurgeKind::Churn },
                factor: parse_factor(factor)?,
                duration: parse_duration(duration)?,
            },
            ["rewind", distance] => FaultAction::Rewind { distance: parse_duration(distance)? },
            ["failover", lag] => FaultAction::Failover { lag: parse_duration(lag)? },
            ["reconnect"] => FaultAction::Reconnect,
            ["stop-reading", percent, duration] => {
                FaultAction::StopReading { share: parse_percent(percent)?, duration: parse_duration(duration)? }
            }
            ["withhold", table, percent, duration] => FaultAction::Withhold {
                table: table.into(),
                share: parse_percent(percent)?,
                duration: parse_duration(duration)?,
            },
            ["external"] => FaultAction::External { node_names: Vec::new() },
            ["external", names] => FaultAction::External { node_names: names.split(',').map(Into::into).collect() },
            _ => bail!("expected TIME:ACTION, such as 20s:kill:engine; --help lists the actions"),
        };
        Ok(Self { time: parse_duration(fields[0])?, action, text: text.to_owned() })
    }
}

fn parse_factor(text: &str) -> anyhow::Result<f64> {
    let factor = text.parse::<f64>().ok().filter(|factor| (0.001..=1000.0).contains(factor));
    factor.with_context(|| format!("{text:?} is not a factor from 0.001 to 1000"))
}

fn parse_percent(text: &str) -> anyhow::Result<f64> {
    let percent = text.strip_suffix('%').and_then(|number| number.parse::<f64>().ok());
    let percent = percent.filter(|percent| (0.0..=100.0).contains(percent));
    Ok(percent.with_context(|| format!("{text:?} is not a percentage from 0% to 100%"))? / 100.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_a_fault_with_arguments() {
        let fault: Fault = "20s:stop-reading:5%:1500ms".parse().unwrap();
        assert_eq!(fault.action, FaultAction::StopReading { share: 0.05, duration: Duration::from_millis(1500) });
        assert_eq!(fault.get_end_time(), Duration::from_millis(21_500));
    }

    #[test]
    fn reject_malformed_faults() {
        for text in [
            "",
            "20s",
            "20:kill:engine",
            "20s:kill",
            "20s:pause:engine",
            "20s:stop-reading:500%:1s",
            "1s:surge:commits:0:1s",
            "1s:surge:tabs:2:1s",
        ] {
            assert!(text.parse::<Fault>().is_err(), "{text:?} was accepted");
        }
    }
}
