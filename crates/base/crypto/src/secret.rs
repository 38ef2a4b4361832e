//! Thirty-two secret bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::ZeroizeOnDrop;

/// A key, scalar or shared secret. It wipes on drop, prints nothing and compares in constant time.
#[derive(Clone, Default, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub struct Secret(pub [u8; 32]);

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        aws_lc_rs::constant_time::verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

impl Eq for Secret {}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret")
    }
}
