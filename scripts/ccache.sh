#!/usr/bin/env bash
# Runs a compiler through ccache, with results that every checkout of the project can reuse.
export CCACHE_BASEDIR=${0%/scripts/ccache.sh} CCACHE_NOHASHDIR=1 CCACHE_DEPEND=1 CCACHE_PCH_EXTSUM=1
export CCACHE_SLOPPINESS=pch_defines,time_macros
exec ccache "$@"
