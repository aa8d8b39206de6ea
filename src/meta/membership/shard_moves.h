#pragma once

#include "meta/membership/view_cache.h"
#include "protocol/meta_absence_messages.h"

// The changes of the shard map. A shard's epoch is the incarnation in its server record, and its
// lease belongs to whichever process has registered last: the server, or an acting owner.
namespace stripeflow::meta {

// Buffers a change to a shard's record, and thereby to the cluster view.
void WriteShard(Operation& operation, ServerId id, const ShardRecord& record);

// Returns an id above those of all files of which the disk of server `id` may have had records.
// `incarnation` is the latest one of that server, which may be an acting owner's.
Task<Result<FileId>> ReadFileIdLimitOfDisk(Operation& operation, ServerId id,
                                           Incarnation incarnation);
Task<Result<GetAbsenceReply>> GetAbsence(Operation& operation, const GetAbsenceRequest& request);

// Gives the shard to the acting owner in `request`, at the next epoch. ECANCELED unless the shard's
// lease has expired or was released, and parity covers the absence of its disk.
Task<Result<RegisterReply>> RegisterActingOwner(Operation& operation, ViewCache& views,
                                                const RegisterRequest& request);

// Asks the shard's acting owner to release it. Returns whether there is one.
Task<Result<bool>> RecallShard(Operation& operation, ServerId id);

// Records that the disk which has taken a rebuilt shard back is needed from now on.
Task<Status> MarkDiskInUse(Operation& operation, ServerId id);

// Records that the acting owner has rebuilt the shard, or that the repair after its return has
// ended.
Task<Status> FinishShardRepair(Operation& operation, ServerId id);

}  // namespace stripeflow::meta
