#pragma once

// Messages of the metadata service. Each is a call with one reply.
#include "protocol/meta_load_messages.h"
#include "protocol/meta_lock_messages.h"
#include "protocol/meta_membership_messages.h"
#include "protocol/meta_namespace_messages.h"
#include "protocol/meta_quota_messages.h"
