#include "cli/command.h"

#include <boost/asio/ip/host_name.hpp>

#include "absl/strings/ascii.h"
#include "common/file.h"
#include "common/units.h"
#include "net/certificate_check.h"
#include "version/names.h"

namespace lockstep::cli {
namespace {

constexpr size_t kMaxHostNameBytes = 255;

std::vector<const Command*>& GetRegistry() {
  static std::vector<const Command*> commands;
  return commands;
}

// Adds a flag whose text `parse` converts; an error of `parse` is a usage error.
template <typename Value, typename Parse>
CLI::Option* AddParsedFlag(CLI::App& command, const std::string& name, Value& value, Parse parse,
                           const std::string& description) {
  return command.add_option_function<std::string>(
      name,
      [name, &value, parse](const std::string& text) {
        absl::StatusOr<Value> parsed = parse(text);
        if (!parsed.ok()) throw CLI::ValidationError(name, std::string(parsed.status().message()));
        value = *std::move(parsed);
      },
      description);
}

// An empty file is refused, because an empty value would turn the protection off.
absl::StatusOr<std::string> ReadCredential(const std::string& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::string content, ReadFile(path));
  absl::StripAsciiWhitespace(&content);
  if (content.empty()) return absl::InvalidArgumentError(fmt::format("{} is empty", path));
  return content;
}

absl::StatusOr<std::string> ReadToken(const std::string& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::string token, ReadCredential(path));
  if (!std::ranges::all_of(token, absl::ascii_isgraph)) {
    return absl::InvalidArgumentError(
        fmt::format("{} must hold one token of printable ASCII characters without spaces", path));
  }
  return token;
}

}  // namespace

Command::Command(const char* command_name, const char* command_description,
                 CommandRunner (*configure_command)(CLI::App&)) noexcept
    : name(command_name), description(command_description), configure(configure_command) {
  GetRegistry().push_back(this);
}

const std::vector<const Command*>& ListCommands() { return GetRegistry(); }

CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Duration& duration,
                             const std::string& description) {
  return AddParsedFlag(command, name, duration, ParseDuration, description)
      ->type_name("DURATION")
      ->default_str(duration == Duration::zero() ? "" : FormatDuration(duration));
}

CLI::Option* AddSizeFlag(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                         const std::string& description) {
  return AddParsedFlag(command, name, size_bytes, ParseSize, description)
      ->type_name("SIZE")
      ->default_str(size_bytes == 0 ? "" : FormatSize(size_bytes));
}

CLI::Option* AddAddressListFlag(CLI::App& command, const std::string& name,
                                std::vector<std::string>& addresses,
                                const std::string& description) {
  return command.add_option(name, addresses, description)
      ->delimiter(',')
      ->transform([](std::string address) {
        absl::StripAsciiWhitespace(&address);
        return address;
      });
}

void AddSecurityFlags(CLI::App& command, Security& security) {
  const auto add_flag = [&](const char* name, std::string& value, auto read, const char* help) {
    AddParsedFlag(command, name, value, read, help)->type_name("FILE")->group("Security");
  };
  add_flag("--tls-certificate", security.certificate, ReadCredential, "This process's certificate");
  add_flag("--tls-key", security.private_key, ReadCredential, "The certificate's private key");
  add_flag("--tls-ca", security.certificate_authority, ReadCredential,
           "The authority that signs the cluster's certificates");
  add_flag("--search-token-file", security.search_token, ReadToken, "The token for searches");
  add_flag("--write-token-file", security.write_token, ReadToken, "The token for writes");
  add_flag("--admin-token-file", security.admin_token, ReadToken, "The token for admin calls");
}

void AddClusterNameFlag(CLI::App& command, std::string& cluster_name) {
  command.add_option("--cluster-name", cluster_name, "The name of the cluster within its store")
      ->check([](const std::string& name) {
        return std::string(version::ValidateName("cluster", name).message());
      })
      ->capture_default_str();
}

void AddServerFlags(CLI::App& command, ServerOptions& options) {
  command.add_option("--name", options.name, "Unique within the role (default: the host name)");
  command.add_option("--data-directory", options.data_directory, "Saved state and cached blobs")
      ->required();
  command.add_option("--store", options.store_uri, "A directory or s3://bucket/prefix")->required();
  AddClusterNameFlag(command, options.cluster_name);
  AddAddressListFlag(command, "--etcd-endpoints", options.etcd_endpoints,
                     "host:port of each etcd member")
      ->required();
  command.add_flag("--reserve-etcd-member", options.reserves_etcd_member,
                   "Keep the first etcd member for routers and controllers; set on every process");
  command.add_option("--listen-host", options.listen_host, "The address to listen on")
      ->capture_default_str();
  command.add_option("--advertise-host", options.advertise_host,
                     "The host by which other processes reach this one (default: --listen-host, "
                     "or the host name if that is a wildcard)");
  command.add_option("--grpc-port", options.grpc_port, "The gRPC port (default: a free one)");
  command.add_option("--http-port", options.http_port, "The HTTP port (default: a free one)");
  AddSecurityFlags(command, options.security);
  command
      .add_flag("--insecure", options.security.insecure,
                "Listen beyond loopback without TLS and tokens")
      ->group("Security");
}

absl::Status CompleteServerOptions(ServerOptions& options) {
  if (options.name.empty()) options.name = boost::asio::ip::host_name();
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("process", options.name, kMaxHostNameBytes));
  if (options.advertise_host.empty()) {
    const bool is_wildcard = options.listen_host == "0.0.0.0" || options.listen_host == "::";
    options.advertise_host = is_wildcard ? boost::asio::ip::host_name() : options.listen_host;
  }
  for (const std::string& endpoint : options.etcd_endpoints) {
    LOCKSTEP_RETURN_IF_ERROR(AddContext(ParseAddress(endpoint).status(), "--etcd-endpoints"));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckListenHost(options.listen_host, options.security));
  return CheckCertificate(options.security, options.advertise_host);
}

}  // namespace lockstep::cli
