#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "mount/preload/preload_fixture.h"
#include "mount_protocol/create_protocol.h"

namespace stripeflow::test {
namespace {

class CreateTest : public PreloadFixture {
 protected:
  static constexpr std::size_t kThreadCount = 16;

  // Another thread seems to be creating a file for as long as `directory_` is open.
  void SetUp() override {
    PreloadFixture::SetUp();
    directory_ = FileDescriptor(::open(first_mount().path().c_str(), O_RDONLY | O_DIRECTORY));
    std::jthread([&] { EXPECT_EQ(SendStep(CreateStep::kPrepare, "other"), 0); });
  }
  void TearDown() override { directory_ = FileDescriptor(); }

  // These return an errno value or 0.
  int SendStep(CreateStep step, std::string_view name) const {
    CreateMessage message{step};
    std::ranges::copy(name, message.name.begin());
    return ::ioctl(directory_.get(), kCreateIoctl, &message) == 0 ? 0 : errno;
  }
  int OpenWithoutLibrary(const std::string& name, int flags = O_CREAT | O_EXCL) const {
    const FileDescriptor file(static_cast<int>(
        ::syscall(SYS_openat, directory_.get(), name.c_str(), O_RDWR | flags, 0644)));
    return file.is_valid() ? 0 : errno;
  }

  template <typename Body>
  static void RunThreads(Body body) {
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (std::size_t index = 0; index < kThreadCount; ++index) threads.emplace_back(body, index);
  }

  FileDescriptor directory_;
};

TEST_F(CreateTest, TheFileIsCreatedBetweenTwoOpens) {
  // A step that is delayed for long makes the sequence an ordinary open.
  std::string name;
  ASSERT_TRUE(WaitUntil([&] {
    name += 'x';
    if (SendStep(CreateStep::kPrepare, name) != 0) return false;
    if (OpenWithoutLibrary(name) != kCreateDeferredError) return false;
    EXPECT_FALSE(std::filesystem::exists(GetSecondPath(name)));
    return SendStep(CreateStep::kCreate, name) == 0;
  }));
  FileDescriptor early_file;
  std::jthread([&] { early_file = FileDescriptor(::open(GetPath(name).c_str(), O_WRONLY)); });
  EXPECT_EQ(::write(early_file.get(), "early", 5), 5);
  ASSERT_EQ(SendStep(CreateStep::kResume, name), 0);
  EXPECT_EQ(OpenWithoutLibrary(name, /*flags=*/0), 0);
  EXPECT_EQ(ReadWholeFile(GetPath(name)), "early");
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", early_file.get())),
            GetPath(name));
  EXPECT_EQ(OpenWithoutLibrary(name), EEXIST);
}

TEST_F(CreateTest, AnIoctlCreatesNothingThatTheKernelHasNotRequested) {
  EXPECT_EQ(SendStep(CreateStep::kCreate, "file"), EINVAL);
  EXPECT_EQ(SendStep(CreateStep::kPrepare, "file"), 0);
  EXPECT_EQ(SendStep(CreateStep::kCreate, "file"), EINVAL);
  EXPECT_EQ(SendStep(CreateStep::kPrepare, "../file"), EINVAL);
  EXPECT_EQ(SendStep(static_cast<CreateStep>(99), "file"), EINVAL);
  EXPECT_FALSE(std::filesystem::exists(GetSecondPath("file")));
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
