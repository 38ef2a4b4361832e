"""A Lanternwire client, written from docs/spec and sharing no code with the Rust one."""
