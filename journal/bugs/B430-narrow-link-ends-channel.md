# B430: A large request or reply never crosses a narrow link

- **Found by** reading the channel's time limits, while fixing B256.
- **Showed.** Through a gateway whose link carried 500 KB/s, a `SET` of 4 MB failed after 4.2 s. At 300 KB/s, a reply of 8 MB had not come after 40 s.
- **Cause.** An owner spoke only in reply to pulses, which were behind the order, so its front took it for silent. And it gave up any caller that did not take 2 MiB in 4 s, which then asked again.
- **Fix.** An owner speaks while an order's bytes keep coming. A caller whose pulses come gets 32 s for 2 MiB.
- **Test.** The drill `slow-callers`, and its sabotages S107.order and S107.reply.
- **Cost.** A caller that runs and reads nothing keeps its share for 32 s, not 4 s.
