//! The roles that a node can have.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Log,
    Primary,
    Engine,
    Gateway,
}

impl Role {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Primary => "primary",
            Self::Engine => "engine",
            Self::Gateway => "gateway",
        }
    }
}
