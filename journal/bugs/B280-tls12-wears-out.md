# B280: a busy TLS 1.2 connection was closed in mid-reply after 2^24 records

- **Found by** outside testing of what the code assumes of its libraries.
- **Showed as** a close in the middle of a reply, in round 65,029.
- **Cause.** An AES-GCM key may seal only so many records, and TLS 1.2 cannot change keys.
- **Fix.** TLS 1.2 prefers ChaCha20, which has no such limit. A client without it is retired between two bursts, at half of the limit.
- **Test.** `only_a_client_that_insists_on_aes_in_tls_1_2_wears_its_connection_out`, in `tenure-tls`. No test drives a real connection to its retirement, which takes minutes.
- **Cost.** ChaCha20 takes more CPU than AES does where that is in hardware. It was not measured.
