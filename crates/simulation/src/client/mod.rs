//! Browser tabs, which check everything that a gateway sends them.

mod compact;
mod one_shot;
mod rules;
mod sockets;
mod subscription;
mod tab;

pub use one_shot::OneShotClient;
pub use rules::Rules;
pub use sockets::{JWT_SECRET, Sockets, sign_token};
pub use tab::{Tab, TabStatistics};
