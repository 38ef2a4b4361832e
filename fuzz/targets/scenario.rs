//! Scenario files, and the plans drawn from them.
#![no_main]

use lanternwire_trial::{Plan, Scenario};

libfuzzer_sys::fuzz_target!(|text: &str| {
    drop(Scenario::parse(text).and_then(Plan::new));
});
