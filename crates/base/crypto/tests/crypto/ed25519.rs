//! `vectors/signatures.json`: the signatures on which Ed25519 libraries disagree. They are made
//! here with another library's curve arithmetic, and each result follows from how its case was
//! made. `UPDATE_VECTORS=1` writes the file anew.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use lanternwire_crypto::{Digest, NodeId, Signature};
use serde_json::{Value, json};
use sha2::{Digest as _, Sha512};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/signatures.json");

/// `secret` times the base point, plus a point of small order.
#[derive(Clone)]
struct Point {
    name: String,
    secret: Scalar,
    torsion: EdwardsPoint,
    bytes: [u8; 32],
}

impl Point {
    fn new(secret: u64, torsion: usize) -> Self {
        let name = format!("{secret}B + {torsion}T");
        let (secret, torsion) = (Scalar::from(secret), EIGHT_TORSION[torsion]);
        let bytes = (EdwardsPoint::mul_base(&secret) + torsion).compress().0;
        Self { name, secret, torsion, bytes }
    }

    /// The eight points of small order, and their six other encodings: y + p, or a sign on x = 0.
    fn small() -> Vec<Self> {
        let encodings = [(0x01, 0x00), (0xec, 0xff), (0xed, 0xff), (0xee, 0xff)].into_iter();
        let encodings = encodings.flat_map(|(low, fill): (u8, u8)| {
            [0, 0x80].map(|sign| {
                let mut bytes = [fill; 32];
                (bytes[0], bytes[31]) = (low, fill & 0x7f | sign);
                bytes
            })
        });
        let others = encodings.filter_map(|bytes| {
            let point = CompressedEdwardsY(bytes).decompress().unwrap();
            let same = Self::new(0, EIGHT_TORSION.iter().position(|one| *one == point).unwrap());
            let name = format!("{}, not canonical", same.name);
            (same.bytes != bytes).then_some(Self { name, bytes, ..same })
        });
        (0..8).map(|torsion| Self::new(0, torsion)).chain(others).collect()
    }
}

/// A signature for which the equation holds exactly, or else only when multiplied by 8. `None` if
/// no message gives one.
fn sign(a: &Point, r: &Point, exact: bool) -> Option<(Digest, [u8; 64])> {
    (0..=u8::MAX).find_map(|message| {
        let message = Digest([message; 32]);
        let hash = Sha512::digest([r.bytes, a.bytes, message.0].as_flattened());
        let k = Scalar::from_bytes_mod_order_wide(&hash.into());
        let s = r.secret + k * a.secret;
        let signature = [r.bytes, s.to_bytes()].as_flattened().try_into().unwrap();
        (exact == (r.torsion == -(k * a.torsion))).then_some((message, signature))
    })
}

fn plus_group_order(mut signature: [u8; 64]) -> [u8; 64] {
    let mut carry = 1;
    for (byte, more) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(more) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    signature
}

fn cases() -> Vec<Value> {
    let case = |why: String, a: &Point, (message, signature): (Digest, [u8; 64]), valid: bool| {
        let (id, signature) = (NodeId(a.bytes), hex::encode(signature));
        json!({"why": why, "id": id, "message": message, "signature": signature, "valid": valid})
    };
    let large = |secret| [0, 1, 2, 4].map(|torsion| Point::new(secret, torsion));
    let mut pairs = Vec::new();
    for a in large(5) {
        pairs.extend(large(7).map(|r| (a.clone(), r)));
    }
    for small in Point::small() {
        pairs.extend([Point::new(7, 0), Point::new(0, 0)].map(|r| (small.clone(), r)));
        pairs.push((Point::new(5, 1), small));
    }

    let mut cases = Vec::new();
    for (a, r) in &pairs {
        let is_canonical =
            CompressedEdwardsY(r.bytes).decompress().unwrap().compress().0 == r.bytes;
        let are_fit = a.secret != Scalar::ZERO && is_canonical;
        let why = |how| format!("A = {}; R = {}; {how}", a.name, r.name);
        if let Some((message, signature)) = sign(a, r, true) {
            cases.push(case(why("the equation holds"), a, (message, signature), are_fit));
            let unreduced = (message, plus_group_order(signature));
            cases.extend(are_fit.then(|| case(why("L is added to S"), a, unreduced, false)));
        }
        let inexact = sign(a, r, false).filter(|_| are_fit);
        cases.extend(inexact.map(|one| case(why("it holds only times 8"), a, one, false)));
    }
    cases
}

#[test]
fn every_edge_case_is_judged_by_the_stated_rule() {
    let cases = cases();
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        let lines: Vec<_> = cases.iter().map(Value::to_string).collect();
        std::fs::write(FILE, format!("[\n{}\n]\n", lines.join(",\n"))).unwrap();
    }
    let file: Vec<Value> = serde_json::from_slice(&std::fs::read(FILE).unwrap()).unwrap();
    assert!(file == cases, "the file is not what this code makes");
    let is_misjudged = |case: &&Value| {
        let text = |key: &str| case[key].as_str().unwrap();
        let signature = Signature(hex::FromHex::from_hex(text("signature")).unwrap());
        let id: NodeId = text("id").parse().unwrap();
        id.signed(&text("message").parse().unwrap(), &signature) != case["valid"]
    };
    let misjudged: Vec<_> = file.iter().filter(is_misjudged).map(|case| &case["why"]).collect();
    assert!(misjudged.is_empty(), "{} of {}: {misjudged:#?}", misjudged.len(), file.len());
}
