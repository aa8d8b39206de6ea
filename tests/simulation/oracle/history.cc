#include "simulation/oracle/history.h"

#include <spdlog/spdlog.h>

namespace stripeflow::simulation {

void History::ReportViolation(std::string description) {
  spdlog::critical("violation: {}", description);
  if (!violation_) violation_ = std::move(description);
}

TrackedFile& History::AddFile(const std::string& name, FileHandle handle) {
  const FileId id = handle.id;
  if (files_.contains(id)) ReportViolation(fmt::format("file id {} was assigned twice", id));
  CheckLookup(name, 0);
  TrackedFile& file = files_[id];
  file.handle = std::move(handle);
  file.possible_names = {name};
  return file;
}

void History::CheckLookup(const std::string& name, FileId id) {
  for (const auto& [file_id, file] : files_) {
    const bool is_consistent =
        file_id == id ? file.possible_names.contains(name) : file.possible_names != std::set{name};
    if (!is_consistent) {
      ReportViolation(fmt::format("name {} has file id {}, but file {} has one of the names [{}]",
                                  name, id, file_id, fmt::join(file.possible_names, ", ")));
    }
  }
}

void History::StartMove(const std::string& source, const std::string& target) {
  for (auto& [id, file] : files_) {
    if (file.possible_names.contains(target)) file.possible_names.insert(kNoName);
    if (file.possible_names.contains(source)) file.possible_names.insert(target);
  }
}

void History::FinishMove(const std::string& source, const std::string& target, int error_code) {
  for (auto& [id, file] : files_) {
    if (file.has_failed_move || file.possible_names.size() == 1) continue;
    const bool is_source = file.possible_names.contains(source);
    if (error_code == 0) {
      file.possible_names = {is_source ? target : kNoName};
    } else if (error_code != ENOENT) {
      file.has_failed_move = true;
    } else if (is_source) {
      ReportViolation(fmt::format("moving {} gave ENOENT, but it is file {}", source, id));
    } else {
      file.possible_names = {target};
    }
  }
}

}  // namespace stripeflow::simulation
