# A second implementation

A specification that only its own authors have used may lean on their code without anyone noticing. So
`clients/python` was written from `docs/spec`, the JSON vectors and the programs' behaviour, with no sight of the Rust
source. It replaced a Python script that checked only the packet vectors.

Every vector passed on the first run, and so did the first packet through a demo network. The differences came from
signing odd statements with a demo's keys and giving them to both verifiers. `tests/python_client/test_exhibits.py`
does that now, since the vectors have no refusal, silence or fork of returns.

## Where the two verifiers differed

| Case | Python, from the page | Rust | Outcome |
| --- | --- | --- | --- |
| Enough reports of silence, with one witness listed twice | Held | Rejected | The page says so, and Python rejects it |
| A fork whose receipts name hop 9 | Convicted | Doesn't decode | The same |
| A failed slice for a mailbox that doesn't exist | Rejected, on a guess | Held | Python follows the page, which never asked for that check. The exit signed it and is the only relay named |

## Where the pages were silent

Each was guessed, confirmed against the programs or vectors, and written down.

- Who may sign a delivery, and a report of silence. "The place that it names" fits neither.
- A stall may carry more receipts than it needs.
- A notice is invalid if it names a hop or mailbox that doesn't exist, or a slice at any hop but the exit.
- An exhibit's directory must be valid even beside a proof, which needs none.
- An archived document has no version byte, though a served one has.
- The packet vector's payload is unpadded, and so are the message vectors' poll and rejected payloads.
- The message vectors left out the conversation's number, the tip's number and `seen`.
- The order of cascades used a function `Digest` that no page defined. We read it as `H`, which is not confirmed.

## Still open

- No page gives the encoding of `Trail`. Those of `Complaint` and `Finding` were missing too, and were added after this
  client was written. No vector holds any of the three, and this client neither complains nor traces.
- The order of cascades has no vector. The Python one has the properties that the page claims, but has not been compared
  with the Rust one. A mismatch would work, and would make its users stand out.
- `Status` names a key ring by a digest that no page defines. This client fetches keys only when it lacks some.
- The packet vector gives ML-KEM's randomness, which `cryptography` can't take. That layer is checked by opening the
  vector's packet, and by opening a fresh one.
