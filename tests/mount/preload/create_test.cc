#include <sys/inotify.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "mount/preload/preload_fixture.h"

namespace stripeflow::test {
namespace {

class CreateTest : public PreloadFixture {
 protected:
  static constexpr std::size_t kThreadCount = 16;

  template <typename Body>
  static void RunThreads(Body body) {
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (std::size_t index = 0; index < kThreadCount; ++index) threads.emplace_back(body, index);
  }
};

// A create that consists of several calls would open another file if its name changed between them.
TEST_F(CreateTest, ConcurrentOpensCreateTheirFilesInTheKernel) {
  const FileDescriptor events(::inotify_init1(IN_NONBLOCK));
  ASSERT_GE(::inotify_add_watch(events.get(), GetPath("").c_str(), IN_CREATE), 0);
  RunThreads([&](std::size_t index) {
    OpenFile(GetPath(std::to_string(index)), O_WRONLY | O_CREAT | O_EXCL);
  });
  // Each name is padded to the size of an event.
  std::array<char, 2 * sizeof(inotify_event) * kThreadCount> buffer{};
  EXPECT_EQ(::read(events.get(), buffer.data(), buffer.size()), std::ssize(buffer));
}

TEST_F(CreateTest, AnOpenHasItsUsualResults) {
  const int lowest_descriptor = FileDescriptor(::dup(0)).get();
  const mode_t old_mask = ::umask(027);
  const FileDescriptor file(::open(GetPath("file").c_str(), O_CREAT | O_EXCL | O_WRONLY, 0666));
  ::umask(old_mask);
  EXPECT_EQ(file.get(), lowest_descriptor);
  EXPECT_EQ(::fcntl(file.get(), F_GETFD), 0);
  EXPECT_EQ(::write(file.get(), "data", 4), 4);
  EXPECT_EQ(std::filesystem::status(GetSecondPath("file")).permissions(),
            std::filesystem::perms(0640));

  const auto get_error = [&](const char* path, int flags) {
    return FileDescriptor(::open(path, O_CREAT | O_WRONLY | flags, 0644)).is_valid() ? 0 : errno;
  };
  EXPECT_EQ(get_error(GetPath("file").c_str(), O_EXCL), EEXIST);
  EXPECT_EQ(get_error(GetPath("file").c_str(), 0), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "data");
  EXPECT_EQ(get_error(GetPath("file").c_str(), O_TRUNC), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "");
  EXPECT_EQ(get_error(GetPath("absent/file").c_str(), 0), ENOENT);
  EXPECT_EQ(get_error(GetPath("new/").c_str(), 0), EISDIR);
  EXPECT_EQ(get_error(GetPath(std::string(NAME_MAX + 1, 'x')).c_str(), 0), ENAMETOOLONG);
  std::filesystem::create_symlink("target", GetPath("symlink"));
  EXPECT_EQ(get_error(GetPath("symlink").c_str(), O_NOFOLLOW), ELOOP);
  EXPECT_EQ(get_error(GetPath("symlink").c_str(), 0), 0);
  EXPECT_TRUE(std::filesystem::is_regular_file(GetSecondPath("target")));
}

TEST_F(CreateTest, OneExclusiveOpenOfEachNameSucceeds) {
  std::array<std::atomic<int>, 50> success_counts{};
  RunThreads([&](std::size_t thread_index) {
    for (std::size_t step = 0; step < success_counts.size(); ++step) {
      const std::size_t index = (step + thread_index / 4) % success_counts.size();
      const std::string name = std::to_string(index);
      const std::string path = thread_index % 2 == 0 ? GetPath(name) : GetSecondPath(name);
      const FileDescriptor file(::open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY, 0644));
      EXPECT_TRUE(file.is_valid() || errno == EEXIST) << errno;
      success_counts[index] += file.is_valid() ? 1 : 0;
    }
  });
  for (const std::atomic<int>& count : success_counts) EXPECT_EQ(count, 1);
}

TEST_F(CreateTest, AllOpenersOfANewNameShareOneFile) {
  std::array<FileDescriptor, kThreadCount> files;
  RunThreads([&](std::size_t index) {
    files[index] = FileDescriptor(::open(GetPath("file").c_str(), O_CREAT | O_WRONLY, 0644));
    EXPECT_EQ(::pwrite(files[index].get(), "x", 1, static_cast<off_t>(index)), 1);
  });
  EXPECT_EQ(ReadWholeFile(GetPath("file")), std::string(kThreadCount, 'x'));
}

}  // namespace
}  // namespace stripeflow::test
