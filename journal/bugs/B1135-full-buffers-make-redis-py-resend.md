# B1135: full buffers still made redis-py apply a pipeline's writes twice

- **Found by** outside testing of [B905's fix](B905-pause-resets-loaders.md). 0.5.0 has it too.
- **Showed** with no fault. Twelve redis-py clients each ran one pipeline of 40 MB, whose replies were as long. Counters of 8,000 ended at up to 10,245.
- **Cause.** A client that had sent far ahead got one error and an orderly end. redis-py wants a reply for each command, and so sent them all again.
- **Fix.** S300: each remaining request is counted, dropped, and answered with an error. The connection is retired at the end of that burst.
  Letting such clients read ahead in turns was not built: those that wait would time out, and be sent again too.
- **Cost.** What was read ahead is parsed in one turn, which is up to 128 MiB. That was not timed.
- **Test.** `full_buffers_cut_pipelines`.
