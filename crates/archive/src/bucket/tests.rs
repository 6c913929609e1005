//! Against a server of the test's own, which answers as S3 does, but badly.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Mutex;
use std::thread::{self, sleep};
use std::time::Duration;

use super::*;

const LENGTH: usize = 2000;
/// Longer than the link's silence, in tests.
const LONG: Duration = Duration::from_millis(1500);

/// `answer` gets each request's head, after its body has been read.
fn served_by(answer: impl Fn(&str, &mut TcpStream) -> std::io::Result<()> + Send + Sync + 'static) -> Bucket {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let answer = answer.clone();
            thread::spawn(move || {
                let mut reader = BufReader::new(stream.try_clone()?);
                let lines = (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
                let head = Vec::from_iter(lines).join("\n");
                reader.read_exact(&mut vec![0; number_after(&head, "content-length: ")])?;
                answer(&head, &mut stream)
            });
        }
    });
    _ = Arc::unwrap_or_clone(tenure_tls::provider()).install_default();
    let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true).with_bucket_name("b");
    // Without the library's own tries, which would hide ours.
    let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let store = builder.with_access_key_id("test").with_secret_access_key("test").build().unwrap();
    Bucket::of("s3://b", boxed(store)).unwrap()
}

fn number_after(head: &str, name: &str) -> usize {
    let digits = head.split_once(name).and_then(|(_, rest)| rest.split(['-', '\n']).next());
    digits.map_or(0, |digits| digits.parse().unwrap())
}

fn start(stream: &mut TcpStream, status: &str, length: usize) -> std::io::Result<()> {
    let modified = "last-modified: Sun, 10 Jan 2027 18:02:00 GMT";
    write!(
        stream,
        "HTTP/1.1 {status}\r\ncontent-length: {length}\r\netag: a\r\n{modified}\r\nconnection: close\r\n\r\n"
    )
}

/// H50.
#[test]
fn a_read_that_stalls_or_is_cut_again_and_again_goes_on_from_what_has_arrived() {
    let object = Vec::from_iter((0..LENGTH).map(|at| (at % 251) as u8));
    let stored = object.clone();
    let bucket = served_by(move |head, stream| {
        let first = number_after(head, "range: bytes=");
        let partial = format!("206 Partial Content\r\ncontent-range: bytes {first}-{}/{LENGTH}", LENGTH - 1);
        start(stream, if first == 0 { "200 OK" } else { &partial }, LENGTH - first)?;
        stream.write_all(&stored[first..][..LENGTH / 5])?;
        sleep(if first == LENGTH / 5 { LONG } else { Duration::from_millis(50) });
        Ok(())
    });
    assert_eq!(bucket.read("pack", None).unwrap().unwrap(), object);
}

/// H50.
#[test]
fn a_write_that_needs_longer_is_given_longer() {
    let bucket = served_by(|_, stream| {
        sleep(LONG);
        start(stream, "200 OK", 0)
    });
    let failures = (0..6).position(|_| bucket.write("pack", vec![0; 1 << 20].into()).is_ok());
    assert!(failures.is_some_and(|failures| failures > 0), "{failures:?}");
}

#[test]
fn a_listing_that_is_cut_is_asked_for_again_and_lacks_the_folders_own_object() {
    let entry = |key| {
        format!(
            "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2027-01-10T18:02:00Z</LastModified></Contents>"
        )
    };
    let body =
        format!("<ListBucketResult>{}{}</ListBucketResult>", entry("commits/604/"), entry("commits/604/007"));
    let is_first = Mutex::new(true);
    let bucket = served_by(move |_, stream| {
        start(stream, "200 OK", body.len())?;
        let is_cut = std::mem::take(&mut *is_first.lock().unwrap());
        stream.write_all(&body.as_bytes()[..if is_cut { 10 } else { body.len() }])
    });
    assert_eq!(bucket.list("commits/604").unwrap().objects, ["007"]);
}
