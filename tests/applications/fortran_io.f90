! Writes records with unformatted I/O, or reads and verifies them.
! usage: fortran_io write|read sequential|stream|direct RECORD_COUNT SEED PATH
program fortran_io
  use, intrinsic :: iso_fortran_env, only: int64, iostat_end
  implicit none
  integer, parameter :: value_count = 722 * 362
  character(len=4096) :: action, access, path
  integer(int64), allocatable :: expected(:), values(:)
  integer :: record_count, seed, record_size, record, unit, status, index

  call get_command_argument(1, action)
  call get_command_argument(2, access)
  record_count = get_integer_argument(3)
  seed = get_integer_argument(4)
  call get_command_argument(5, path)
  allocate (expected(value_count), values(value_count))
  inquire (iolength=record_size) values

  if (access == 'direct') then
    open (newunit=unit, file=path, action=action, access=access, recl=record_size)
  else
    open (newunit=unit, file=path, action=action, access=access, form='unformatted')
  end if

  do record = 1, record_count
    expected = [(index * 2654435761_int64 + record * 1000 + seed, index = 1, value_count)]
    if (action == 'write' .and. access == 'direct') then
      write (unit, rec=record_count + 1 - record) expected
    else if (action == 'write') then
      write (unit) expected
    else
      if (access == 'direct') then
        read (unit, rec=record_count + 1 - record) values
      else
        read (unit) values
      end if
      if (any(values /= expected)) error stop 'a record differs from the expected values'
    end if
  end do

  ! Overwriting a sequential file truncates it after the last record written.
  if (action == 'read' .and. access == 'sequential') then
    read (unit, iostat=status) values
    if (status /= iostat_end) error stop 'the file has more than RECORD_COUNT records'
  end if
  close (unit)

contains

  integer function get_integer_argument(position)
    integer, intent(in) :: position
    character(len=32) :: text
    call get_command_argument(position, text)
    read (text, *) get_integer_argument
  end function get_integer_argument

end program fortran_io
