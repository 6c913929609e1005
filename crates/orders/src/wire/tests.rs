use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::Call;
use tenure_host::Instant;
use tenure_resp::{Protocol, Request};
use tenure_scripts::{Eval, Source};

use super::*;
use crate::{
    Answer, Client, Following, Get, Layout, Listing, Order, Question, Sending, Step, Transaction, Work,
    key_from,
};

const LAYOUT: Layout = Layout { pool_id: 1, partitions: 16, copies: 2 };

fn to_owner() -> Vec<BytesMut> {
    let call = |words: &[&str]| Call::new(Request::from_arguments(words)).unwrap();
    let eval = |source| {
        Box::new(Eval {
            call: call(&["EVALSHA", "5", "1", "k"]),
            source,
            rights: Some("team ~k* +get".into()),
        })
    };
    let steps = vec![
        Step::Call(call(&["SET", "k", "v"])),
        Step::Eval(eval(Err("NOSCRIPT".into()))),
        Step::Eval(eval(Source::new(b"return 2").map(Arc::new))),
        Step::Time,
        Step::Eval(eval(Source::new(b"return 2").map(Arc::new))),
        Step::Answered(Bytes::from("+PONG\r\n")),
    ];
    let works = [
        Work::Eval(eval(Source::new(b"return 1").map(Arc::new))),
        Work::Call(call(&["MSET", "k", "v"])),
        Work::Question(Box::new(Question { get: call(&["GET", "k"]), known: Some(7) })),
        Work::Versions(Box::new(call(&["WATCH", "k"]))),
        Work::Transaction(Arc::new(Transaction::new(vec![(Bytes::from("k"), 9)], steps))),
        Work::Listing(Listing::Scan { from_hash: 1, count: 2, kind: Some(0) }),
        Work::Listing(Listing::Snapshot { id: 1, from_hash: 2, count: 3, with_cursor: false }),
        Work::Listing(Listing::Snapshot { id: 1, from_hash: 2, count: 3, with_cursor: true }),
        Work::Listing(Listing::Changes(Box::new(Following {
            reader: 1,
            cursor: None,
            kept: Some("0a".into()),
            bytes: 2,
        }))),
        Work::Listing(Listing::Feed { id: 1, from: 2 }),
        Work::Listing(Listing::Count),
        Work::Listing(Listing::CountIn(tenure_commands::Database::numbered(3).unwrap())),
        Work::Listing(Listing::MapLife),
    ];
    let order = |work| {
        let (protocol, sending) =
            (Protocol::Resp3, Some(Sending { sender: 1, number: 2, first_sent_ms: 3, is_repeat: true }));
        let order = Order { work, protocol, slot: 3, partition: 0, session: 4, generation: 2, sending };
        let permit =
            order.writes().then_some(Permit { arrivals: 5, seen_at: Instant(6), witness: Witness::Done });
        ToOwner::Order { id: 1, order, permit }
    };
    let notices = [
        Notice::Opening { front: 1, number: 2, sender: 3 },
        Notice::Taken { bytes: 4, answered_below: 5 },
        Notice::Word { is_wanted: true },
        Notice::Replaced { plan_version: 6 },
        Notice::Client(None),
        Notice::Client(Some(Box::new(Client::new("[::1]:7".parse().unwrap(), "billing", "report-job")))),
    ];
    works.map(order).into_iter().chain(notices.map(ToOwner::Notice)).map(encoded_for_owner).collect()
}

fn encoded_for_owner(message: ToOwner) -> BytesMut {
    let mut bytes = BytesMut::new();
    match message {
        ToOwner::Order { id, order, permit } => put_order(&mut bytes, id, &order, &order.work, permit),
        ToOwner::Notice(notice) => put_notice(&mut bytes, &notice),
        ToOwner::Unsound { .. } => panic!("the order was sound"),
    }
    bytes
}

fn encoded_for_front(message: ToFront) -> BytesMut {
    let mut bytes = BytesMut::new();
    let rest = put_to_front(&mut bytes, &message);
    bytes.extend_from_slice(rest);
    bytes
}

#[test]
fn every_message_comes_back_the_same_and_only_when_whole() {
    let body = |bytes: &BytesMut| {
        assert!((0..bytes.len()).all(|length| take_body(&mut bytes[..length].into()).unwrap().is_none()));
        take_body(&mut bytes.clone()).unwrap().unwrap()
    };
    for bytes in to_owner() {
        assert_eq!(encoded_for_owner(decode_to_owner(body(&bytes), LAYOUT).unwrap()), bytes);
    }
    let answers = [
        Answer::Reply("+OK\r\n".into()),
        Answer::Refused("-NO\r\n".into()),
        Answer::Returned,
        Answer::Overtaken,
        Answer::Unknown,
    ];
    let answers = answers.map(|answer| ToFront::Answer { id: 5, answer });
    let others = [
        ToFront::State { clock: Instant(1), arrivals: 2 },
        ToFront::Doubt { id: 3, is_quick: false },
        ToFront::Doubt { id: 3, is_quick: true },
        ToFront::Whose { id: 4 },
    ];
    for bytes in answers.into_iter().chain(others).map(encoded_for_front) {
        assert_eq!(encoded_for_front(decode_to_front(body(&bytes)).unwrap()), bytes);
    }
}

#[test]
fn a_brief_read_is_the_same_order_whichever_way_it_is_taken() {
    for length in [0, 1, 40, 41, 255] {
        let key = key_from(&vec![7; length], length);
        let get = Get {
            key,
            session: 4,
            generation: 2,
            slot: 3,
            partition: 0,
            protocol: Protocol::Resp3,
            reply: None,
            reader: 1,
        };
        let spelt_out = |get: &Get<u32>| {
            encoded_for_owner(ToOwner::Order { id: get.reader, order: get.spell_out(), permit: None })
        };
        let mut bytes = BytesMut::new();
        put_get(&mut bytes, 1, &get);
        assert!((0..bytes.len()).all(|length| split_get(&bytes[..length], LAYOUT, |id| id).is_none()));
        bytes.extend_from_slice(&[9; 50]);
        let (brief, rest) = split_get(&bytes, LAYOUT, |id| id).unwrap();
        assert_eq!((spelt_out(&brief), rest), (spelt_out(&get), &[9; 50][..]));
        let whole = decode_to_owner(take_body(&mut bytes).unwrap().unwrap(), LAYOUT).unwrap();
        assert_eq!(encoded_for_owner(whole), spelt_out(&get));
    }
}

#[test]
fn a_long_reply_is_neither_copied_nor_moved_as_it_arrives() {
    let message = ToFront::Answer { id: 1, answer: Answer::Reply(vec![7; 3 * LONG_BYTES].into()) };
    let mut input = BytesMut::new();
    let rest = put_to_front(&mut input, &message);
    assert!(rest.len() == 3 * LONG_BYTES && take_body(&mut input).unwrap().is_none());
    let address = input.as_ptr();
    input.extend_from_slice(rest);
    assert_eq!(input.as_ptr(), address);
    let decoded = decode_to_front(take_body(&mut input).unwrap().unwrap()).unwrap();
    assert!(encoded_for_front(decoded) == encoded_for_front(message));
    assert_eq!(input.capacity(), 0);
}

#[test]
fn a_damaged_order_is_refused_or_can_be_routed() {
    for bytes in to_owner() {
        for (position, value) in
            (0..bytes.len()).flat_map(|position| (0..=255).map(move |value| (position, value)))
        {
            let mut damaged = bytes.clone();
            damaged[position] = value;
            if let Ok(Some(body)) = take_body(&mut damaged)
                && let Ok(ToOwner::Order { order, permit, .. }) = decode_to_owner(body, LAYOUT)
            {
                assert!(order.partition < LAYOUT.partitions && order.writes() == permit.is_some());
                assert!(matches!(order.work, Work::Listing(_)) || order.work.key_count() > 0);
            }
        }
    }
}

/// S101.
#[test]
fn a_transaction_has_each_script_once() {
    let sources =
        ["a", "b"].map(|letter| Source::new(format!("--{}", letter.repeat(50_000)).as_bytes()).map(Arc::new));
    for command in ["EVALSHA", "EVALSHA_RO"] {
        let send = |count: usize| {
            let call = Call::new(Request::from_arguments(&[command, "5", "1", "k"])).unwrap();
            let eval =
                |step: usize| Eval { call: call.clone(), source: sources[step % 2].clone(), rights: None };
            let steps = (0..count).map(|step| Step::Eval(Box::new(eval(step)))).collect();
            let (sent, mut bytes) =
                (Work::Transaction(Arc::new(Transaction::new(Vec::new(), steps))), BytesMut::new());
            let kind = work::encode_work(&sent, &mut bytes);
            let (length, taken) = (bytes.len(), work::decode_work(kind, bytes).unwrap());
            assert_eq!((taken.access(), taken.key(0)), (sent.access(), sent.key(0)));
            let Work::Transaction(taken) = taken else { return None };
            let has_its_script = |(step, number): (&Step, usize)| matches!(step, Step::Eval(it) if it.script_name() == eval(number).script_name());
            assert!(taken.steps.len() == count && taken.steps.iter().zip(0..).all(has_its_script));
            Some(length / 100_000)
        };
        assert_eq!(send(1000), Some(1));
    }
}
