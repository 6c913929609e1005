//! A drill of S107, S108 and S110. An owner's callers fill their shares, stop in the middle of an order, share a link, and move far away.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select, try_join_all};
use tenure_host::{Stream, sleep};
use tenure_orders::handshake;
use tenure_resp::Value;
use tenure_verbs::Secrets;

use super::forwarding::Script;
use super::gateway::{find_owner, send};
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;
use crate::world::Process;

const PROMISED: Duration = Duration::from_secs(5);
/// Less than a silent caller keeps its channel.
const BRIEF: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(20);
const ORDER_BYTES: usize = 16_000_000;

pub fn apply(setup: &mut Setup) {
    setup.provoked.push("store: find a share full");
    // So a distant link carries a few hundred KB a second.
    setup.weather.window_bytes = 64 << 10;
}

pub async fn serve_beside_slow_callers(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, world) = (Script::start(cluster).await?, &cluster.world);
    let gateway = cluster.start_gateway(cluster.new_machine());
    while !matches!(send(&mut script.client(PROMISED), &gateway, &["GET key"]).await[..], [Value::Bulk(_)]) {
        sleep(PAUSE).await;
    }
    world.set_calm(false);
    read_before_writes(&script, &gateway).await?;
    world.set_calm(true);
    stop_in_mid_order(&script, &gateway).await?;
    share_a_narrow_link(&script).await?;
    world.network.move_away(gateway.machine, world.dice.millis(200..=400));
    write_from_afar(&script, &gateway).await?;
    cross_a_narrow_link(&script, &gateway).await
}

/// Some of the reads stand aside.
async fn read_before_writes(script: &Script, gateway: &Process) -> Result<(), String> {
    let mut client = script.client(PROMISED);
    for count in 0..200 {
        let replies = send(&mut client, gateway, &["MGET key {key}other", "INCR key"]).await;
        let seen = Value::Array(vec![Value::Bulk(count.to_string().into()), Value::Null]);
        if replies != [seen, Value::Integer(count + 1)] {
            return Err(format!("from {count}, a read and an increment got {replies:?}"));
        }
    }
    Ok(())
}

/// As a node would.
async fn begin_large_orders(script: &Script) -> Result<Vec<Stream>, String> {
    let ((address, callee), mut streams) = (find_owner(script).await?, Vec::new());
    let beginning = [&(ORDER_BYTES as u32).to_le_bytes()[..], &[0; 1000]].concat();
    for _ in 0..4 {
        let stream =
            handshake::dial(&address, &Secrets::none(), callee).await.map_err(|it| it.to_string())?;
        stream.write_all(&beginning).await.map_err(|error| error.to_string())?;
        streams.push(stream);
    }
    Ok(streams)
}

/// Each order takes 8 s, and there is room for two. They are no real ones, so their last bytes are never sent.
async fn share_a_narrow_link(script: &Script) -> Result<(), String> {
    const PIECES: usize = 400;
    let piece = &vec![0; ORDER_BYTES / PIECES];
    let go_on = async |stream: Stream| {
        for sent in 1..PIECES {
            let lost = |_| format!("a node that sent steadily lost its channel at piece {sent} of {PIECES}");
            stream.write_all(piece).await.map_err(lost)?;
            sleep(PAUSE).await;
        }
        Ok(())
    };
    try_join_all(begin_large_orders(script).await?.into_iter().map(go_on)).await.map(drop)
}

async fn stop_in_mid_order(script: &Script, gateway: &Process) -> Result<(), String> {
    let _stopped = begin_large_orders(script).await?;
    let large = format!("EVAL return(1) 1 key {}", "x".repeat(300_000));
    match &send(&mut script.client(BRIEF), gateway, &[&large]).await[..] {
        [Value::Integer(1)] => Ok(()),
        replies => Err(format!("beside callers that had stopped, a large request got {replies:?}")),
    }
}

async fn write_from_afar(script: &Script, gateway: &Process) -> Result<(), String> {
    let near = async {
        loop {
            script.insist(&script.owner, "INCR key").await?;
            sleep(PAUSE).await;
        }
    };
    let far = async {
        for _ in 0..3 {
            let replies = send(&mut script.client(PROMISED), gateway, &["INCR key"]).await;
            if !matches!(replies[..], [Value::Integer(_)]) {
                return Err(format!("a distant gateway's write got {replies:?}"));
            }
        }
        Ok(())
    };
    let (Either::Left((outcome, _)) | Either::Right((outcome, _))) = select(pin!(near), pin!(far)).await;
    outcome
}

/// The request and its reply each take longer than a silent end keeps its channel.
async fn cross_a_narrow_link(script: &Script, gateway: &Process) -> Result<(), String> {
    let text = "x".repeat(2_500_000);
    let echo = format!("EVAL_RO return(ARGV[1]) 1 key {text}");
    match &send(&mut script.client(20 * PROMISED), gateway, &[&echo]).await[..] {
        [Value::Bulk(echoed)] if *echoed == text => Ok(()),
        replies => Err(format!("over a narrow link, a large request got {replies:?}")),
    }
}
