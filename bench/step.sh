#!/bin/bash
# Throwaway: runs the next line of steps.txt.
cd "$(dirname "$0")/.."; echo >> /tmp/step-count
export PATH=$PATH:/usr/sbin; V=bench/run_variants.py; O=../start/build/release/bin/storylog
K='fleet --rate 150000 --append-timeout 2s --keepers 14 --processes 15 --follower-processes 1'
eval "$(sed -n "$(wc -l < /tmp/step-count)p" bench/steps.txt)" 2>&1; true
