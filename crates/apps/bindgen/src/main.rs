//! Writes the Kotlin, Swift and Python bindings. `bindings/generate` runs it.

fn main() {
    uniffi::uniffi_bindgen_main();
}
