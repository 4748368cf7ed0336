#include "cli/command.h"
#include "peer/shared_key.h"

namespace ftnat::cli {
namespace {

const CommandRegistration kKeygenCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("keygen", "Create the key file that nodes and gateways share");
  const CLI::Option* file = command->add_option("FILE", "The file to create; it must not exist")->required();
  command->callback([file] { peer::create_shared_key_file(file->as<std::string>()); });
});

}  // namespace
}  // namespace ftnat::cli
