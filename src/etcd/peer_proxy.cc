#include "etcd/peer_proxy.h"

#include <httplib.h>
#include <poll.h>
#include <sys/un.h>

#include <future>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "etcd/certificates.h"

namespace stripeflow {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::size_t kMaxTlsRecordSize = 16 * kKiB;
constexpr int kPollTimeoutMs = 50;

// The server's end. Its calls fail after HttpListener::kTimeout.
class TlsConnection {
 public:
  TlsConnection(SSL_CTX* context, int socket) : socket_(socket), tls_(SSL_new(context), SSL_free) {}

  int socket() const { return socket_.get(); }
  bool Accept() {
    return tls_ && SSL_set_fd(tls_.get(), socket()) == 1 && SSL_accept(tls_.get()) == 1;
  }
  // Empty at the end of the stream, or after an error.
  std::string ReadRecord() {
    std::string data(kMaxTlsRecordSize, '\0');
    data.resize(std::max(0, SSL_read(tls_.get(), data.data(), kMaxTlsRecordSize)));
    return data;
  }
  bool Write(std::string_view data) {
    return SSL_write(tls_.get(), data.data(), static_cast<int>(data.size())) > 0;
  }

 private:
  FileDescriptor socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
};

FileDescriptor ConnectToUnixSocket(const std::string& path) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return {};
  }
  return socket;
}

}  // namespace

class PeerProxy::Server final : public httplib::SSLServer {
 public:
  Server(const CertificatePaths& paths, std::uint64_t source_id, std::string socket_path)
      : SSLServer(paths.certificate.c_str(), paths.private_key.c_str(), paths.authority.c_str()),
        source_header_(fmt::format("\r\nX-Server-From: {:x}\r\n", source_id)),
        socket_path_(std::move(socket_path)) {}
  ~Server() override { is_stopping_ = true; }

  Duration GetIdleTime() const { return SteadyClock::now() - receive_time_.load(); }

 private:
  bool process_and_close_socket(socket_t socket) override {
    TlsConnection connection(ssl_context(), socket);
    if (!connection.Accept()) return false;
    std::string request;
    std::size_t header_size = 0;
    while ((header_size = request.find("\r\n\r\n")) == std::string::npos) {
      const std::string record = connection.ReadRecord();
      if (record.empty() || request.size() > kMaxTlsRecordSize) return false;
      request += record;
    }
    if (request.find(source_header_) > header_size) {
      return connection.Write(
          fmt::format("HTTP/1.1 {} Catching up\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
                      kHttpStatusOfCatchingUpMember));
    }
    receive_time_ = SteadyClock::now();
    const std::lock_guard lock(mutex_);
    std::erase_if(forwarders_, [](const std::future<void>& forwarder) {
      return forwarder.wait_for(0s) == std::future_status::ready;
    });
    forwarders_.push_back(std::async(std::launch::async, &Server::ForwardConnection, this,
                                     std::move(connection), std::move(request)));
    return true;
  }

  void ForwardConnection(TlsConnection source, const std::string& first_data) {
    const FileDescriptor target = ConnectToUnixSocket(socket_path_);
    if (!target.is_valid() || !WriteFully(target.get(), AsBytes(first_data))) return;
    std::array<char, kMaxTlsRecordSize> buffer{};
    while (!is_stopping_) {
      std::array<pollfd, 2> sockets{{{source.socket(), POLLIN}, {target.get(), POLLIN}}};
      ::poll(sockets.data(), sockets.size(), kPollTimeoutMs);
      if (sockets[0].revents != 0) {
        const std::string record = source.ReadRecord();
        if (record.empty() || !WriteFully(target.get(), AsBytes(record))) return;
        receive_time_ = SteadyClock::now();
      }
      if (sockets[1].revents != 0) {
        const ssize_t size = ::read(target.get(), buffer.data(), buffer.size());
        if (size <= 0 || !source.Write({buffer.data(), static_cast<std::size_t>(size)})) return;
      }
    }
  }

  const std::string source_header_;
  const std::string socket_path_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<SteadyClock::time_point> receive_time_ = SteadyClock::now();
  std::mutex mutex_;
  std::vector<std::future<void>> forwarders_;
};

Result<std::unique_ptr<PeerProxy>> PeerProxy::Create(const EtcdMember& member,
                                                     std::uint64_t source_id,
                                                     const std::string& socket_path) {
  const CertificatePaths paths(member.certificate_directory);
  auto server = std::make_unique<Server>(paths, source_id, socket_path);
  if (!server->is_valid()) return MakeError(EINVAL, "cannot load {}", paths.certificate);
  auto proxy = std::make_unique<PeerProxy>();
  proxy->server_ = server.get();
  SF_ASSIGN_OR_RETURN(proxy->listener_,
                      HttpListener::Create(std::move(server), member.GetPeerListenAddress()));
  return proxy;
}

Duration PeerProxy::GetIdleTime() const { return server_->GetIdleTime(); }

}  // namespace stripeflow
