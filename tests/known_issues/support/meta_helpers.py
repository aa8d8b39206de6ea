"""Helpers for the metadata and access control reproducers.
"""
import errno
import os
import pickle
import sys

IS_CONTROL = sys.argv[2:3] == ["--control"]


def get_outcome(function, *arguments):
    """Returns 'ok', or the name of the errno with which `function` failed."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def drop_privileges(uid, groups=()):
    os.setgroups(list(groups))
    os.setresgid(uid, uid, uid)
    os.setresuid(uid, uid, uid)


class UserProcess:
    """Runs `function` in a child process with the numeric user and group id `uid`."""

    def __init__(self, uid, function, *arguments):
        self.descriptor, write_descriptor = os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                if uid:
                    drop_privileges(uid)
                result = (True, function(*arguments))
            except BaseException as error:
                result = (False, repr(error))
            with os.fdopen(write_descriptor, "wb") as pipe:
                pickle.dump(result, pipe)
            os._exit(0)
        os.close(write_descriptor)

    def get_result(self):
        with os.fdopen(self.descriptor, "rb") as pipe:
            is_ok, value = pickle.load(pipe)
        os.waitpid(self.pid, 0)
        if not is_ok:
            raise RuntimeError(f"child process failed: {value}")
        return value


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)
