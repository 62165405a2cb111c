mod costs;
mod driver;
mod history;
mod journal;
mod lifecycle;
mod model;
