use lanternwire_protocol::wire::{Question, Status, TryKind, Upload};
use lanternwire_protocol::{BatchId, Epoch, Hop, MailboxId, Object, Round};
use serde_json::json;

use super::*;

const NETWORK: Digest = Digest([0xab; 32]);
const ROOT: &str = "/v1/abababababababab/";
const ROUND: Duration = Duration::from_secs(4);

fn batch() -> BatchId {
    let (epoch, directory, round) = (Epoch(3), Digest([0xcd; 32]), Round(2701));
    BatchId { network: NETWORK, epoch, directory, cascade: 12, round, part: 1 }
}

fn requests() -> Vec<Bytes> {
    let (batch, packet) = (batch(), "packet".into());
    let ask = |question| Request::Ask { batch, hop: Hop::EXIT, question };
    let all = [
        Request::Present,
        Request::Offer { round: Round(2701), cascade: 12, wants_bulletins: true },
        Request::Offer { round: Round(2701), cascade: 12, wants_bulletins: false },
        Request::Directory(None),
        Request::Directory(Some(Epoch(0))),
        Request::DirectoryAfter(Epoch(7)),
        Request::Keys,
        Request::Object(Object::Directory { name: [0x1d; 8], base: [0x0b; 8] }),
        Request::Object(Object::Keys([0x0c; 8])),
        Request::Document(Epoch(u64::MAX)),
        Request::Verdict(batch),
        Request::Trail(batch),
        Request::Collect { batch, packet: Digest([0xef; 32]) },
        ask(Question::Verdict),
        ask(Question::Trail),
        ask(Question::Statements),
        Request::CaughtUp(MailboxId(9)),
        Request::Versions,
        Request::Time([5; 16]),
        Request::Timestamp([5; 16]),
        Request::KeysWith(Default::default()),
        Request::Submit(Upload { batch, kind: TryKind::Own, packet }),
    ];
    all.iter().map(codec::encode).collect()
}

fn refused() -> Vec<(&'static str, String, Refusal)> {
    let batch = |tail: &str| format!("batch/3/{}/{tail}", "cd".repeat(32));
    let unknown = [
        "".into(),
        "present/".into(),
        "present?fresh=1".into(),
        "directory/07".into(),
        "directory/+7".into(),
        "document/18446744073709551616".into(),
        batch("8192/2701/0/trail"),
        batch("12/2701/8/trail"),
        batch("12/2701/0/hop/5/trail"),
        batch("12/2701/0/trail").replace("cd", "CD"),
    ];
    let mut all =
        Vec::from_iter(unknown.map(|it| ("GET", ROOT.to_owned() + &it, Refusal::NotFound)));
    all.extend([
        ("GET", "/v1/0000000000000000/present".into(), Refusal::NotFound),
        ("GET", format!("{ROOT}submit"), Refusal::WrongMethod),
        ("POST", format!("{ROOT}present"), Refusal::WrongMethod),
        ("GET", ROOT.replace("v1", "v0") + "present", Refusal::OldVersion),
        ("GET", ROOT.replace("v1", "v2") + "present", Refusal::NewVersion),
    ]);
    all
}

fn declined(why: Decline) -> Bytes {
    codec::encode(&Response::Declined(why, Status::default()))
}

#[test]
fn a_server_reads_each_request_as_its_caller_meant_it_under_any_site_s_path() {
    for (request, site) in requests().into_iter().zip(["", "/tips/v1"].iter().cycle()) {
        let Target { path, body } = Target::of(NETWORK, &request).unwrap();
        let method = if body.is_some() { "POST" } else { "GET" };
        match Routes::new(NETWORK).route(method, &format!("{site}{path}")).unwrap() {
            Route::Get(read, _) => assert_eq!((read, body), (request, None)),
            Route::Post(post) => assert_eq!((post.check(&request), body), (Ok(()), Some(request))),
            Route::Preflight => panic!("{path}"),
        }
    }
}

#[test]
fn a_request_has_no_second_spelling() {
    let routes = Routes::new(NETWORK);
    for (method, path, why) in refused() {
        assert_eq!(routes.route(method, &path), Err(why), "{path}");
    }
    let Ok(Route::Post(post)) = routes.route("POST", &format!("{ROOT}keys")) else { panic!() };
    for body in [codec::encode(&Request::Keys), codec::encode(&Request::Time([0; 16])), "".into()] {
        assert_eq!(post.check(&body), Err(Refusal::Malformed));
    }
    assert_eq!(Target::of(Digest::default(), &codec::encode(&Request::Trail(batch()))), None);
}

#[test]
fn only_a_whole_answer_is_cached_and_a_changing_one_for_at_most_a_quarter_of_a_round() {
    let done = codec::encode(&Response::Done);
    let head = |lifetime, first: &Bytes, is_last, round| {
        let Head { status, cache_control } = Head::of(lifetime, first, is_last, round);
        (status, cache_control)
    };
    assert_eq!(head(Lifetime::Second, &done, true, ROUND), (200, "public, max-age=1"));
    assert_eq!(head(Lifetime::Second, &done, true, ROUND / 2), (200, "no-store"));
    assert_eq!(head(Lifetime::Day, &done, false, ROUND), (200, "no-store"));
    assert_eq!(head(Lifetime::Day, &declined(Decline::Unknown), true, ROUND), (200, "no-store"));
    for why in [Decline::Busy, Decline::Closed] {
        assert_eq!(head(Lifetime::Day, &declined(why), true, ROUND), (503, "no-store"));
    }
}

fn body_of(responses: &[Bytes]) -> Vec<u8> {
    responses.iter().flat_map(|one| [&prefix(one.len())[..], one].concat()).collect()
}

#[test]
fn responses_survive_any_splitting_of_a_body_that_is_within_its_limit() {
    let responses = ["first".into(), Bytes::new(), vec![9; 300].into(), Bytes::new()];
    let body = body_of(&responses);
    for step in 1..40 {
        let read = |limit| {
            let (mut reader, mut got) = (Reader::new(limit), Vec::new());
            for mut chunk in body.chunks(step) {
                while let Some(response) = reader.next(&mut chunk)? {
                    got.push(response);
                }
            }
            Ok(got)
        };
        assert_eq!(read(body.len()), Ok(responses.to_vec()));
        assert_eq!(read(body.len() - 1), Err(Oversize));
    }
}

/// With `WRITE_VECTORS=1` it writes the file.
#[test]
fn the_published_vectors_are_what_this_code_makes() {
    let request = |request: Bytes| {
        let Target { path, body } = Target::of(NETWORK, &request).unwrap();
        let method = if body.is_some() { "POST" } else { "GET" };
        let lifetime = match Routes::new(NETWORK).route(method, &path) {
            Ok(Route::Get(_, lifetime)) => lifetime,
            _ => Lifetime::None,
        };
        let cache = Head::of(lifetime, &[], true, ROUND).cache_control;
        json!({ "request": hex::encode(request), "method": method, "path": path, "cache_control": cache })
    };
    let refusal = |(method, path, why)| json!({ "method": method, "path": path, "status": Head::refusing(why).status });
    let responses = [codec::encode(&Response::Stopped), declined(Decline::Pending)];
    let made = json!({
        "network": NETWORK,
        "requests": Vec::from_iter(requests().into_iter().map(request)),
        "refused": Vec::from_iter(refused().into_iter().map(refusal)),
        "responses": responses.each_ref().map(hex::encode),
        "body": hex::encode(body_of(&responses)),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/http.json");
    let made = format!("{made:#}\n");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, &made).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), made);
}
