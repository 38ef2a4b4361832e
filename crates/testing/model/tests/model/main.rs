//! Exhaustive checks of the models.

mod disputes;
mod links;
