! The C interface and glue.cpp, as declarations.cmake writes them in Fortran.
module sbx_constants
  implicit none
  include "c_constants.inc"
end module

module sbx_c
  use, intrinsic :: iso_c_binding
  use sbx_constants
  implicit none

  ! An array's address, type and shape, as glue.cpp reads them from its descriptor.
  type, bind(C) :: sbx_array
    integer(c_int64_t), private :: description(16)
  end type

  include "c_types.inc"

  interface
    include "c_functions.inc"
    integer(c_size_t) function strlen(text) bind(C)
      import
      type(c_ptr), value :: text
    end function
  end interface
end module
