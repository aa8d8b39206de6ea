# A new mount assumed that nothing of a quota was used

**Found by** a model-run reading of the code.

**Symptom.** While a service's first count took over 0.5 s, a user at the limit could create and extend files.

**Cause.** The service replies after 0.5 s, with the limits and no usage. The mount applied the limits to a usage of 0.

**Fix.** The mount asks again until a reply has a count. The owner's creates, growth and first open for writing wait for that.
If the service stops answering, a mount that has had the limits before applies them as during any outage.

**Cost.** Those calls wait for the count, which takes 0.5 s for 50,000 files, and 2 s for each 256 files whose size no server can tell. That is once for each owner and mount, and only if the service has not counted that owner yet.

**Test.** `SiteTest.ANewMountWaitsForTheFirstCountOfAQuota`.
