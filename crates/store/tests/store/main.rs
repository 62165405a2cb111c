mod costs;
mod driver;
mod lifecycle;
mod model;
