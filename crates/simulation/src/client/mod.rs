//! Browser tabs, which check everything that a gateway sends them.

mod rules;
mod sockets;
mod subscription;
mod tab;

pub use rules::Rules;
pub use sockets::Sockets;
pub use tab::{JWT_SECRET, Tab, TabStatistics};
