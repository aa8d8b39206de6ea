! Writes random three-dimensional arrays of 4.4 MiB as unformatted sequential records.
! usage: fortran_checkpoint PATH SIZE_MIB SEED
program fortran_checkpoint
  implicit none
  character(len=4096) :: path, argument
  integer :: size_mib, seed, seed_size, file_unit, record_index, index
  double precision, allocatable :: field(:, :, :)

  if (command_argument_count() /= 3) error stop "usage: fortran_checkpoint PATH SIZE_MIB SEED"
  call get_command_argument(1, path)
  call get_command_argument(2, argument)
  read (argument, *) size_mib
  call get_command_argument(3, argument)
  read (argument, *) seed
  call random_seed(size=seed_size)
  call random_seed(put=[(seed + index, index=1, seed_size)])

  allocate (field(96, 96, 63))
  open (newunit=file_unit, file=path, form="unformatted", status="new")
  do record_index = 1, ceiling(size_mib*1048576d0/(8*size(field)))
    call random_number(field)
    write (file_unit) field
  end do
  close (file_unit)
end program
