// A plugin that keeps clang-tidy's checks from searching the system's headers. clang-tidy drops
// what it finds there, but the search takes most of its time. See journal/time-of-ci.md.
#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/AST/DeclCXX.h>
#include <clang/Frontend/FrontendPluginRegistry.h>
#include <llvm/ADT/StringSet.h>

#include <memory>
#include <string>
#include <vector>

namespace {

using Classes = std::vector<clang::CXXRecordDecl*>;

/// Adds the classes that `declaration` is, or has in its namespaces.
void add_classes(clang::Decl* declaration, Classes& classes) {
  if (auto* record = llvm::dyn_cast<clang::CXXRecordDecl>(declaration)) {
    // The check below ignores a class that lies directly in `extern "C"`, and crashes if given one.
    const bool is_in_namespace = record->getLexicalDeclContext()->isFileContext();
    if (is_in_namespace && record->getIdentifier() != nullptr) classes.push_back(record);
  } else if (llvm::isa<clang::NamespaceDecl, clang::LinkageSpecDecl>(declaration)) {
    for (auto* inner : llvm::cast<clang::DeclContext>(declaration)->decls()) {
      add_classes(inner, classes);
    }
  }
}

class Scope : public clang::ASTConsumer {
  void HandleTranslationUnit(clang::ASTContext& context) override {
    std::vector<clang::Decl*> scope;
    Classes ours;
    Classes theirs;
    for (auto* declaration : context.getTranslationUnitDecl()->decls()) {
      const auto place = declaration->getLocation();
      const bool is_ours = place.isInvalid() || !context.getSourceManager().isInSystemHeader(place);
      if (is_ours) scope.push_back(declaration);
      add_classes(declaration, is_ours ? ours : theirs);
    }
    // bugprone-forward-declaration-namespace compares a class with its namesakes, in any header.
    llvm::StringSet<> declared;
    for (const auto* record : ours) {
      if (!record->hasDefinition()) declared.insert(record->getName());
    }
    for (auto* record : theirs) {
      if (declared.contains(record->getName())) scope.push_back(record);
    }
    context.setTraversalScope(scope);
  }
};

class Plugin : public clang::PluginASTAction {
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance& /*compiler*/,
                                                        llvm::StringRef /*file*/) override {
    return std::make_unique<Scope>();
  }
  bool ParseArgs(const clang::CompilerInstance& /*compiler*/,
                 const std::vector<std::string>& /*arguments*/) override {
    return true;
  }
  ActionType getActionType() override { return AddBeforeMainAction; }
};

const clang::FrontendPluginRegistry::Add<Plugin> kPlugin("scope", "Skips the system's headers");

}  // namespace
