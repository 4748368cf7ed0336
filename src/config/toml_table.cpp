#include "config/toml_table.h"

#include <algorithm>
#include <sstream>

#include "base/errors.h"
#include "base/files.h"
#include "config/toml_limits.h"

namespace ftnat::config {
namespace {

constexpr std::size_t kMaxQuotedValueLength = 80;

std::string describe_node(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "a list";
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str().substr(0, kMaxQuotedValueLength);
}

toml::table parse_text(std::string_view text, const std::filesystem::path& path) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF") || text.find('\0') < 2) {
    throw InputError(fmt::format("{}:1: the encoding is UTF-16 or UTF-32; save it as UTF-8", path.string()));
  }
  if (text.find('\r') != std::string_view::npos && text.find('\n') == std::string_view::npos) {
    throw InputError(fmt::format("{}:1: lines end in CR; save it with LF or CRLF", path.string()));
  }
  if (const auto excess = find_toml_excess(text))
    throw InputError(fmt::format("{}:{}: {}", path.string(), excess->line, excess->problem));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    std::istringstream lines{std::string(text)};
    std::string line;
    for (unsigned number = 0; number < error.source().begin.line; ++number) std::getline(lines, line);
    std::erase_if(line, [](unsigned char character) { return std::iscntrl(character) != 0; });
    throw InputError(fmt::format("{}:{}: invalid TOML in `{}`: {}", path.string(), error.source().begin.line,
                                 line.substr(0, kMaxQuotedValueLength), error.description()));
  }
}

// "node[1].name" gives "node[1]", which gives "node", which gives "".
std::string get_parent_path(const std::string& key_path) {
  const std::size_t separator = key_path.find_last_of(".[");
  return key_path.substr(0, separator == std::string::npos ? 0 : separator);
}

}  // namespace

void TomlTable::bind_number(const std::string& key, double& value, double minimum, double maximum) {
  bind(key, value, make_number_type(minimum, maximum));
}

void TomlTable::bind_bool(const std::string& key, bool& value) { bind(key, value, make_bool_type()); }

TomlType<std::filesystem::path> TomlTable::make_path_type() const {
  const auto resolve = [this](const std::string& text) -> std::optional<std::filesystem::path> {
    if (text.empty()) return std::nullopt;
    return std::filesystem::absolute(document_.path_.parent_path() / text).lexically_normal();
  };
  const auto format = [](const std::filesystem::path& path) { return path.string(); };
  return make_text_type<std::filesystem::path>("a path", resolve, format);
}

void TomlTable::bind_path(const std::string& key, std::filesystem::path& value) {
  if (!is_writing() || !value.empty()) bind(key, value, make_path_type());
}

TomlTable& TomlTable::bind_table(const std::string& key) {
  const std::string path = get_key_path(key);
  const auto child = std::ranges::find(children_, path, &TomlTable::path_);
  if (child != children_.end()) return *child;
  const toml::node* node = register_key(key, "a table");
  if (node && !node->is_table()) reject_value(key, *node, fmt::format("a table, written [{}]", path));
  const std::size_t name_start = header_.find_first_not_of('[');
  const std::string prefix =
      header_.empty() ? "" : header_.substr(name_start, header_.find(']') - name_start) + ".";
  return children_.emplace_back(document_, path, fmt::format("[{}{}]", prefix, key),
                                node ? node->as_table() : nullptr);
}

std::vector<TomlTable*> TomlTable::add_element_tables(const std::string& key, std::size_t written_count) {
  const std::string path = get_key_path(key);
  const std::string header = fmt::format("[[{}]]", path);
  const std::string description = "tables, each written " + header;
  const toml::node* node = register_key(key, description);
  const toml::array* array = node ? node->as_array() : nullptr;
  if (node && !(array && (array->empty() || array->is_array_of_tables()))) {
    reject_value(key, *node, description);
  }
  std::vector<TomlTable*> tables(array ? array->size() : is_writing() ? written_count : 0);
  for (std::size_t index = 0; index < tables.size(); ++index) {
    tables[index] = &children_.emplace_back(document_, fmt::format("{}[{}]", path, index), header,
                                            array ? array->get_as<toml::table>(index) : nullptr);
  }
  return tables;
}

void TomlTable::require_keys(std::initializer_list<std::string> keys) {
  required_keys_.insert(required_keys_.end(), keys);
}

bool TomlTable::is_writing() const { return document_.is_writing_; }

bool TomlTable::is_stored() const { return document_.is_stored_; }

void TomlTable::reject(const std::string& key, const std::string& problem) const {
  document_.reject(get_key_path(key), problem);
}

std::string TomlTable::locate_problem(const std::string& key, const std::string& problem) const {
  return document_.locate_problem(get_key_path(key), problem);
}

const toml::node* TomlTable::register_key(const std::string& key, const std::string& description) {
  known_keys_.push_back({key, description});
  return source_ ? source_->get(key) : nullptr;
}

void TomlTable::reject_value(const std::string& key, const toml::node& node,
                             const std::string& description) const {
  reject(key, fmt::format("expected {}, found {}", description, describe_node(node)));
}

std::string TomlTable::get_key_path(const std::string& key) const {
  return path_.empty() ? key : path_ + "." + key;
}

void TomlTable::write_line(const std::string& key, const std::string& text) {
  output_ += fmt::format("{} = {}\n", key, text);
}

void TomlTable::check_unknown_keys() const {
  if (!source_) return;
  for (const auto& [key, node] : *source_) {
    if (std::ranges::find(known_keys_, key.str(), &KnownKey::name) != known_keys_.end()) continue;
    std::set<std::string> names;
    for (const KnownKey& known_key : known_keys_) names.insert(known_key.name);
    reject(std::string(key.str()),
           fmt::format("unknown key; the allowed keys are {}", fmt::join(names, ", ")));
  }
  for (const TomlTable& child : children_) child.check_unknown_keys();
}

void TomlTable::check_required_keys() const {
  for (const KnownKey& key : known_keys_) {
    if (std::ranges::count(required_keys_, key.name) != 0 && !has_key(key.name)) {
      reject(key.name, "missing; expected " + key.description);
    }
  }
  for (const TomlTable& child : children_) child.check_required_keys();
}

TomlDocument::TomlDocument() : is_writing_(true), root_(*this, "", "", nullptr) {}

TomlDocument::TomlDocument(const std::filesystem::path& path, std::span<const std::string> overrides)
    : TomlDocument(read_input_file(path, kMaxFileBytes), path, overrides) {}

TomlDocument::TomlDocument(std::string_view text, std::filesystem::path path,
                           std::span<const std::string> overrides)
    : path_(std::move(path)), source_(parse_text(text, path_)), root_(*this, "", "", &source_) {
  for (const std::string& assignment : overrides) apply_override(assignment);
}

void TomlDocument::apply_override(const std::string& assignment) {
  const std::size_t equals = assignment.find('=');
  if (equals == std::string::npos) {
    throw InputError(fmt::format("--set {}: expected table.key=value", assignment));
  }
  std::string key_path = assignment.substr(0, equals);
  std::erase(key_path, ' ');
  if (std::cmp_greater_equal(std::ranges::count(key_path, '.'), kMaxTomlDepth)) {
    throw InputError(fmt::format("--set {}: a key has over {} dotted parts",
                                 key_path.substr(0, kMaxQuotedValueLength), kMaxTomlDepth));
  }
  overridden_paths_.insert(key_path);
  toml::table* table = &source_;
  std::istringstream components(key_path);
  std::string key;
  while (std::getline(components, key, '.') && !components.eof()) {
    if (key.find('[') == std::string::npos) table->emplace<toml::table>(key);
    table = table->at_path(key).as_table();
    if (!table) reject(key_path, fmt::format("{} is not a table of the file", key));
  }
  const std::string text = assignment.substr(equals + 1);
  try {
    if (const auto excess = find_toml_excess("value = " + text)) reject(key_path, excess->problem);
    table->insert_or_assign(key, toml::parse("value = " + text).at("value"));
  } catch (const toml::parse_error&) {
    table->insert_or_assign(key, text);
  }
}

void TomlDocument::check_keys() const {
  root_.check_unknown_keys();
  root_.check_required_keys();
}

std::string TomlDocument::check_keys_of_later_release() const {
  root_.check_required_keys();
  try {
    root_.check_unknown_keys();
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

void TomlDocument::reject(const std::string& key_path, const std::string& problem) const {
  throw InputError(locate_problem(key_path, problem));
}

std::string TomlDocument::locate_problem(const std::string& key_path, const std::string& problem) const {
  unsigned line = 1;
  for (std::string path = key_path; !path.empty(); path = get_parent_path(path)) {
    const toml::node* node = source_.at_path(path).node();
    // A node that an override created has no source position.
    if (overridden_paths_.contains(path) || (node && path == key_path && !node->source().begin)) {
      return fmt::format("--set {}: {}", key_path, problem);
    }
    if (!node || !node->source().begin) continue;
    line = node->source().begin.line;
    break;
  }
  return fmt::format("{}:{}: {}: {}", path_.string(), line, key_path, problem);
}

std::string TomlDocument::format() const {
  std::string text;
  const std::function<void(const TomlTable&)> append_table = [&](const TomlTable& table) {
    if (!table.header_.empty()) text += (text.empty() ? "" : "\n") + table.header_ + "\n";
    text += table.output_;
    for (const TomlTable& child : table.children_) append_table(child);
  };
  append_table(root_);
  return text;
}

}  // namespace ftnat::config
