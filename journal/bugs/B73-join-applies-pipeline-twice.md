# B73: a plain join applied part of a redis-rs pipeline twice

- **Found by** running redis-rs 1.8.6, with its defaults, through joins and leaves.
- **Showed as** 3 of about 4,000 pipelines of 500 `INCR`s counting too far, mostly by 192 or 384. There was no error, and no connection closed.
- **Cause.** A pipeline is taken a window at a time, and each request was redirected by itself. So the front ran, the rest got `MOVED`, and redis-rs sent all of it again.
- **Fix.** Once a write is taken on, the requests for its slot that follow it unbroken are too, and are forwarded (`client/burst.rs`). The run ends with another slot, or when the client has had all its answers. It does not depend on the library.
- **Tasks that share a connection** may never all have their answers. After a second of forwarding, it is enough that the socket ran dry at the end of a request.
- **Cost.** A client learns of a move one pipeline later.
- **Not covered:** a pipeline that stalls exactly between two requests until all before them are answered, just as its slot moves. redis-rs writes a pipeline in one call.
- **Not built:** keeping all of a burst's slots. A busy client would seldom be redirected, and libraries whose pipelines span slots send only the redirected commands again.
- **Test.** `serving::given_up::bursts::a_join_redirects_all_of_a_pipeline_on_one_slot_or_none_of_it`.
