# make-rpm defines the macros. The files of the archive are packed as they are.
%global __os_install_post %{nil}
%global debug_package %{nil}
%global _build_id_links none

Name: stripeflow
Version: %{project_version}
Release: 1
Summary: Striped parallel file system for checkpoints
License: Unspecified
# The bundled libraries must not satisfy the dependencies of other packages.
AutoReqProv: no
Requires: glibc >= %{glibc_version}, libstdc++ >= %{gcc_version}, fuse3, util-linux
Requires(post): shadow-utils
Suggests: jq

%description
Storage server, metadata service, mount, tools and client libraries.

%package etcd
Summary: etcd and etcdctl for the metadata hosts of Stripeflow
AutoReqProv: no
Requires: glibc >= %{glibc_version}
Conflicts: etcd

%description etcd
The etcd release that Stripeflow is tested with. It installs no service of its own.

%package devel
Summary: Headers, pkg-config file and CMake package of libstripeflow
AutoReqProv: no
Requires: stripeflow = %{version}-%{release}

%description devel
Headers, pkg-config file and CMake package of libstripeflow.

%install
mkdir -p "%{buildroot}/usr"
tar -C "%{buildroot}/usr" --strip-components=1 -xf "%{archive}"
# pkg-config does not search /usr/lib on these systems.
mv "%{buildroot}/usr/lib/pkgconfig" "%{buildroot}/usr/share"

%post
/sbin/ldconfig
set -- configure
%include %{postinst}

%postun -p /sbin/ldconfig

%files
/usr/bin/stripeflow
/usr/sbin/*
/usr/lib/libstripeflow.so.*
/usr/lib/libstripeflow_preload.so
/usr/lib/stripeflow
/usr/lib/modules-load.d/*
/usr/lib/sysctl.d/*
/usr/lib/systemd/system/*
/usr/lib/sysusers.d/*
/usr/share/doc/stripeflow
/usr/share/man/man1/*
/usr/share/stripeflow

%files etcd
/usr/bin/etcd*

%files devel
/usr/include/stripeflow
/usr/lib/cmake/stripeflow
/usr/lib/libstripeflow.so
/usr/share/doc/stripeflow-dev
/usr/share/pkgconfig/*
