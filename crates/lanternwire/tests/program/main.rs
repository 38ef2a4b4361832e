//! The `lanternwire` program, run as its users run it.

mod blocked_log;
mod changes;
mod coalition;
mod commands;
mod demo;
mod desk;
mod founding;
mod gateways;
mod source;
mod status_page;
mod support;
mod verify;
