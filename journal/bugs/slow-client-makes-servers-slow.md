# A slow client made healthy servers count as slow

**Found by** a model's run of the main job at full size, whose last clients were two machines that were short of CPU time.

**Symptom.** After several phases, `cluster status` called one to three healthy servers slow. In the simulator, one slow client kept about two of eight servers slow, and its write took up to 2.5 times as long.
Without a slow client, six phases on 12 capped disks showed none.

**Cause.** A flow counts as busy time while it waits for its client. A slow client neglects each connection for a second or two, which looked like a server at a quarter of its peers' rate.

**Fix.** While at most four clients have flows, and most buffers are not at the disk, a low rate must last for 5 s. A first version also required a backlog for that long, which one client
never keeps up between its calls, so an independent model-run test found a slow link that was never bypassed.

**Cost.** With so few clients, a slow link of a server is bypassed after 5 s instead of 1.

**Tests.** `SingleClientTest`
