set(SBX_SANITIZE "" CACHE STRING "Sanitizers for -fsanitize=, such as address,undefined or thread")

if(SBX_SANITIZE)
  set(flags -fsanitize=${SBX_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:${flags}>")
  add_link_options(-fsanitize=${SBX_SANITIZE})
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()
