// Binds the keys of a TOML file to variables. One function lists a file's keys, and serves both directions:
//
//   void bind_keys(TomlTable& root, Workload& workload) {
//     root.bind_integer("seed", workload.seed, 0, INT64_MAX);
//     root.bind_table("mix").bind_number("tcp", workload.tcp_share, 0, 1);
//   }
//   TomlDocument input(path);                TomlDocument output;
//   bind_keys(input.get_root(), workload);   bind_keys(output.get_root(), workload);
//   input.check_keys();                      std::string text = output.format();
//
// Reading leaves a variable unchanged if its key is absent. Every error is an InputError of the form
// "FILE:LINE: KEY: problem".
#pragma once

#include <filesystem>
#include <list>
#include <set>
#include <span>

#include "config/toml_types.h"

namespace ftnat::config {

// Admits the printed form of the largest rule set, with 22 bytes for each prefix.
constexpr std::size_t kMaxFileBytes = std::size_t{128} << 20;

class TomlDocument;

class TomlTable {
 public:
  TomlTable(TomlDocument& document, std::string path, std::string header, const toml::table* source)
      : document_(document), path_(std::move(path)), header_(std::move(header)), source_(source) {}

  template <class Value>
  void bind(const std::string& key, Value& value, const TomlType<Value>& type) {
    if (const toml::node* node = register_key(key, type.description)) value = parse_node(key, *node, type);
    if (is_writing()) write_line(key, type.format(value));
  }
  // A single value reads as a list of one.
  template <class Value>
  void bind_list(const std::string& key, std::vector<Value>& values, const TomlType<Value>& type) {
    if (const toml::node* node = register_key(key, "a list, each element " + type.description)) {
      values.clear();
      if (!node->is_array()) return values.push_back(parse_node(key, *node, type));
      for (const toml::node& element : *node->as_array()) {
        std::optional<Value> value = type.parse(element);
        if (!value) reject_value(fmt::format("{}[{}]", key, values.size()), element, type.description);
        values.push_back(*std::move(value));
      }
    }
    if (!is_writing()) return;
    std::vector<std::string> texts;
    texts.reserve(values.size());
    for (const Value& value : values) texts.push_back(type.format(value));
    write_line(key, fmt::format("[{}]", fmt::join(texts, ", ")));
  }
  template <class Integer>
  void bind_integer(const std::string& key, Integer& value, std::int64_t minimum, std::int64_t maximum) {
    bind(key, value, make_integer_type<Integer>(minimum, maximum));
  }
  template <class Enum>
  void bind_enum(const std::string& key, Enum& value, const EnumNames<Enum>& names) {
    bind(key, value, make_enum_type(names));
  }
  void bind_number(const std::string& key, double& value, double minimum, double maximum);
  void bind_bool(const std::string& key, bool& value);
  // A relative path is resolved against the file's directory. An empty path is not written.
  void bind_path(const std::string& key, std::filesystem::path& value);
  [[nodiscard]] TomlType<std::filesystem::path> make_path_type() const;
  // [key]. An absent table reads as an empty one. Repeated calls return the same object.
  TomlTable& bind_table(const std::string& key);
  // [[key]]: calls bind_element(TomlTable&, Element&) for each element.
  template <class Element, class BindElement>
  void bind_tables(const std::string& key, std::vector<Element>& elements, BindElement bind_element) {
    const std::vector<TomlTable*> tables = add_element_tables(key, elements.size());
    if (has_key(key)) elements.assign(tables.size(), Element());
    for (std::size_t index = 0; index < tables.size(); ++index) bind_element(*tables[index], elements[index]);
  }

  // TomlDocument::check_keys() fails if one of these keys is absent.
  void require_keys(std::initializer_list<std::string> keys);
  [[nodiscard]] bool has_key(const std::string& key) const { return source_ && source_->contains(key); }
  [[nodiscard]] bool is_writing() const;
  // See TomlDocument::mark_stored().
  [[nodiscard]] bool is_stored() const;
  [[noreturn]] void reject(const std::string& key, const std::string& problem) const;
  // The message with which reject() fails.
  [[nodiscard]] std::string locate_problem(const std::string& key, const std::string& problem) const;

 private:
  friend class TomlDocument;
  struct KnownKey {
    std::string name;
    std::string description;
  };

  template <class Value>
  Value parse_node(const std::string& key, const toml::node& node, const TomlType<Value>& type) const {
    std::optional<Value> value = type.parse(node);
    if (!value) reject_value(key, node, type.description);
    return *std::move(value);
  }
  const toml::node* register_key(const std::string& key, const std::string& description);
  std::vector<TomlTable*> add_element_tables(const std::string& key, std::size_t written_count);
  [[noreturn]] void reject_value(const std::string& key, const toml::node& node,
                                 const std::string& description) const;
  [[nodiscard]] std::string get_key_path(const std::string& key) const;
  void write_line(const std::string& key, const std::string& text);
  void check_unknown_keys() const;
  void check_required_keys() const;

  TomlDocument& document_;
  std::string path_;    // Such as "nat.static_mapping[2]".
  std::string header_;  // Such as "[[nat.static_mapping]]".
  const toml::table* source_;
  std::vector<KnownKey> known_keys_;
  std::vector<std::string> required_keys_;
  std::string output_;
  std::list<TomlTable> children_;
};

class TomlDocument {
 public:
  // For writing.
  TomlDocument();
  // Reads the file. Each override is "table.key=value"; a value that is not valid TOML is a string.
  explicit TomlDocument(const std::filesystem::path& path, std::span<const std::string> overrides = {});
  // Parses `text` as if it were the contents of `path`.
  TomlDocument(std::string_view text, std::filesystem::path path, std::span<const std::string> overrides);
  TomlDocument(const TomlDocument&) = delete;
  TomlDocument& operator=(const TomlDocument&) = delete;

  TomlTable& get_root() { return root_; }
  // The text was accepted once, perhaps by an earlier release, and keeps the meaning that it had then.
  void mark_stored() { is_stored_ = true; }
  // Call after binding. Fails on a key that nothing bound, and then on an absent required key.
  void check_keys() const;
  // For a document of which only `table` is bound.
  static void check_table_keys(const TomlTable& table) { table.check_unknown_keys(); }
  // Like check_keys(), but returns the error for an unknown key, or an empty string.
  [[nodiscard]] std::string check_keys_of_later_release() const;
  // key_path is such as "node[1].name". An absent key is reported at the line of its table.
  [[noreturn]] void reject(const std::string& key_path, const std::string& problem) const;
  [[nodiscard]] std::string locate_problem(const std::string& key_path, const std::string& problem) const;
  [[nodiscard]] std::string format() const;

 private:
  friend class TomlTable;
  void apply_override(const std::string& assignment);

  std::filesystem::path path_;
  bool is_writing_ = false;
  bool is_stored_ = false;
  toml::table source_;
  std::set<std::string> overridden_paths_;
  TomlTable root_;
};

}  // namespace ftnat::config
