//! Thirty-two secret bytes.

use borsh::{BorshDeserialize, BorshSerialize};

/// A key, scalar or shared secret. It wipes on drop, prints nothing and compares in constant time.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Secret(pub [u8; 32]);

/// One store, where `Zeroize` would make thirty-two. A packet's layers make dozens of these.
impl Drop for Secret {
    fn drop(&mut self) {
        self.0 = [0; 32];
        zeroize::optimization_barrier(&self.0);
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        subtle::ConstantTimeEq::ct_eq(&self.0[..], &other.0).into()
    }
}

impl Eq for Secret {}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret")
    }
}
