#ifndef STRIPEFLOW_STRIPEFLOW_H_
#define STRIPEFLOW_STRIPEFLOW_H_

/* The stable C API. It has the semantics of stripeflow/client.h.
 *
 * Every function is thread-safe. A function that can fail returns 0 or a byte count on success and
 * a negated errno value on failure; sf_get_error_message then describes the failure. */

#include <stddef.h>
#include <stdint.h>
#include <sys/uio.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* NOLINTBEGIN(modernize-use-using): this header is C. */
typedef struct sf_client sf_client;
typedef struct sf_file sf_file;
typedef struct sf_operation sf_operation;

typedef struct sf_extent {
  uint64_t offset;
  void* data; /* A write does not modify it. */
  size_t size;
} sf_extent;

/* 0 selects the cluster's default. */
typedef struct sf_layout {
  uint32_t stripe_size;
  uint32_t stripe_count;
} sf_layout;

typedef struct sf_file_info {
  uint64_t id;
  uint64_t size;
  int64_t access_time_ns;
  int64_t modification_time_ns;
  int64_t change_time_ns;
  uint32_t mode;
  uint32_t uid;
  uint32_t gid;
  uint32_t has_parity;
  sf_layout layout;
} sf_file_info;

/* `type` is S_IFREG, S_IFDIR or S_IFLNK. A result other than 0 ends the listing. */
typedef int (*sf_entry_visitor)(void* context, const char* name, uint32_t type);
/* NOLINTEND(modernize-use-using) */

/* Describes the calling thread's last failure. Valid until its next call of this API. */
const char* sf_get_error_message(void);

/* With `config_path` NULL, the environment variable STRIPEFLOW_CONFIG names the file. Its default
 * is /etc/stripeflow/client.toml. */
int sf_connect(const char* config_path, sf_client** client);
/* Open files stay usable. Once they are closed too, unfinished operations end with ECANCELED. NULL
 * is ignored. */
void sf_disconnect(sf_client* client);

/* `flags` are O_RDONLY, O_WRONLY or O_RDWR, with O_CREAT, O_EXCL and O_TRUNC. Every open file can
 * be read. `mode` and `layout`, which may be NULL, apply to a new file. */
int sf_open(sf_client* client, const char* path, int flags, uint32_t mode, const sf_layout* layout,
            sf_file** file);
/* Writes are durable when they return, so closing cannot fail. NULL is ignored. */
void sf_close(sf_file* file);
/* Sets the timeout of later calls on `file`. 0 restores the client's timeout. */
int sf_set_timeout(sf_file* file, uint32_t timeout_ms);

/* A write is never short. A read is short only at the end of the file. */
int64_t sf_pwrite(sf_file* file, const void* data, size_t size, uint64_t offset);
int64_t sf_pread(sf_file* file, void* data, size_t size, uint64_t offset);
int64_t sf_pwritev(sf_file* file, const struct iovec* buffers, size_t count, uint64_t offset);
int64_t sf_preadv(sf_file* file, const struct iovec* buffers, size_t count, uint64_t offset);
int64_t sf_write_extents(sf_file* file, const sf_extent* extents, size_t count);
int64_t sf_read_extents(sf_file* file, const sf_extent* extents, size_t count);

/* The extent list is copied. Its buffers must stay valid until sf_wait returns. */
int sf_start_write(sf_file* file, const sf_extent* extents, size_t count, sf_operation** operation);
int sf_start_read(sf_file* file, const sf_extent* extents, size_t count, sf_operation** operation);
/* Returns 1 if sf_wait would not block, otherwise 0. */
int sf_is_done(const sf_operation* operation);
/* Ends the call with ECANCELED unless it finishes first. sf_wait is still required. */
void sf_cancel(sf_operation* operation);
/* Waits for the call, frees `operation` and returns the call's result. In a completion handler of
 * the C++ API it returns -EDEADLK for an unfinished call, and frees nothing. */
int64_t sf_wait(sf_operation* operation);

int64_t sf_get_size(sf_file* file);
int sf_truncate(sf_file* file, uint64_t size);
int sf_extend(sf_file* file, uint64_t size);

int sf_stat(sf_client* client, const char* path, sf_file_info* info);
int sf_list_directory(sf_client* client, const char* path, sf_entry_visitor visit, void* context);
int sf_mkdir(sf_client* client, const char* path, uint32_t mode);
int sf_rmdir(sf_client* client, const char* path);
int sf_unlink(sf_client* client, const char* path);
int sf_rename(sf_client* client, const char* source_path, const char* target_path);
int sf_chmod(sf_client* client, const char* path, uint32_t mode);
/* An id of -1 stays unchanged. */
int sf_chown(sf_client* client, const char* path, uint32_t uid, uint32_t gid);
int sf_set_times(sf_client* client, const char* path, int64_t access_time_ns,
                 int64_t modification_time_ns);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif /* STRIPEFLOW_STRIPEFLOW_H_ */
