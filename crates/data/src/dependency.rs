//! The objects of the upstream catalog that give a query its meaning.

use serde::Serialize;

/// A name that the binder has looked up. An object of that name need not exist.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum Dependency {
    /// With its attributes and memberships.
    Role(String),
    Schema(String),
    /// The schema and the name of a table or view, with its privileges and policies.
    Relation(String, String),
    /// The schema and the name of a function, with all its overloads.
    Function(String, String),
    /// The schema and the name of a type.
    Type(String, String),
    /// The schema and the name of a collation.
    Collation(String, String),
}
