mod costs;
mod driver;
mod history;
mod lifecycle;
mod model;
