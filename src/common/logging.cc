#include "common/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/locale/utf.hpp>

namespace lockstep {
namespace {

bool IsControlCharacter(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7f && code_point <= 0x9f) ||
         (code_point >= 0x2028 && code_point <= 0x202e) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

class EscapedMessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(EscapeControlCharacters({message.payload.data(), message.payload.size()}));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EscapedMessageFormatter>();
  }
};

}  // namespace

std::string EscapeControlCharacters(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string escaped;
  for (const char* position = text.begin(); position != text.end();) {
    const char* const start = position;
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(*start));
      position = start + 1;
    } else if (IsControlCharacter(code_point)) {
      escaped += fmt::format("\\u{{{:x}}}", code_point);
    } else {
      escaped.append(start, position);
    }
  }
  return escaped;
}

void ConfigureLogging() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFormatter>('*').set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %*");
  spdlog::set_default_logger(spdlog::stderr_color_mt("lockstep"));
  spdlog::set_formatter(std::move(formatter));
  spdlog::cfg::load_env_levels();
}

}  // namespace lockstep
