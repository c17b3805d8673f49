#include "builder/input/text_lines.h"

#include <fstream>
#include <vector>

#include "common/text.h"

namespace lockstep::builder {

absl::Status ReadTextLines(const std::filesystem::path& path,
                           const std::function<absl::Status(std::string_view line)>& read_line) {
  std::ifstream stream(path, std::ios::binary);
  if (!stream) return MakeErrnoStatus("cannot open " + path.string());
  std::vector<char> buffer(kMaxLineBytes + 1);
  for (uint64_t row = 0;; ++row) {
    stream.getline(buffer.data(), std::ssize(buffer));
    if (stream.bad()) return MakeErrnoStatus("cannot read " + path.string());
    if (stream.gcount() == 0) return absl::OkStatus();
    // The count includes the line feed, if there was one.
    const std::string_view line(buffer.data(), stream.gcount() - (stream.good() ? 1 : 0));
    const absl::Status status = stream.fail()
                                    ? absl::InvalidArgumentError(fmt::format(
                                          "the line has more than {} bytes", kMaxLineBytes))
                                    : read_line(TrimText(line));
    if (!status.ok()) {
      return AddContext(status, fmt::format("{}: row {} (line {})", path.string(), row, row + 1));
    }
  }
}

}  // namespace lockstep::builder
