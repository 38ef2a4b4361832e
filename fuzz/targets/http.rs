//! A request's path as a gateway reads it, and a response's body as a phone does.
#![no_main]

use lanternwire_protocol::Digest;
use lanternwire_transport::http::{Reader, Route, Routes, Target, prefix};

const NETWORK: Digest = Digest([0xab; 32]);

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (routes, path) = (Routes::new(NETWORK), String::from_utf8_lossy(bytes));
    if let Ok(Route::Get(request, _)) = routes.route("GET", &path) {
        assert!(path.ends_with(&Target::of(NETWORK, &request).unwrap().path));
    }
    if let Some(Target { path, body }) = Target::of(NETWORK, &bytes.to_vec().into()) {
        match routes.route(if body.is_some() { "POST" } else { "GET" }, &path).unwrap() {
            Route::Get(request, _) => assert_eq!(request, bytes),
            Route::Post(post) => post.check(bytes).unwrap(),
            Route::Preflight => unreachable!(),
        }
    }
    let (mut reader, mut again) = (Reader::new(4096), Vec::new());
    'body: for mut chunk in bytes.chunks(bytes.len() % 7 + 1) {
        while let Some(response) = reader.next(&mut chunk).transpose() {
            let Ok(response) = response else { break 'body };
            again.extend([&prefix(response.len())[..], &response].concat());
        }
    }
    assert!(bytes.starts_with(&again) && again.len() <= 4096);
});
