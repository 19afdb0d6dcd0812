ulimit -Hn; df -h /dev/shm | tail -1
s() { echo "#### many $*"; timeout -s INT 190 unshare -n sh -c 'ip link set lo up; sysctl -qw net.ipv4.ip_local_port_range="1024 65535" net.ipv4.ip_local_reserved_ports=20200-20399; exec "$@"' sh bench/run many-clients "$@" > /tmp/many.log 2>&1; grep -v 'result_file\|"violation"' /tmp/many.log | sed 's/coordinator=/c=/;s/keeper=/k=/;s/merger=/m=/;s/cores//g;s/"//g;s/time_to_final/ttf/g' | cut -c1-900 | head -30; grep '"violation"' /tmp/many.log | head -2 | cut -c1-300; }
s --duration-seconds 100
s --duration-seconds 40 --create-stories --setup-seconds 60
for T in 250 150; do for n in 1 2; do timeout 300 unshare -n sh -c "ip link set lo up; python3 bench/elect.py $T 40" > /tmp/e$T.$n 2>&1 & done; done
D=/tmp; V=0 m A0 2 --rate 50000 --writers 1000 --duration-seconds 116
V=1 m A1 2 --rate 50000 --writers 1000 --duration-seconds 116
wait; tail -qn1 /tmp/e250.* /tmp/e150.* | tr -d ,
mkdir /tmp/ram; mount -t tmpfs -o size=80g tmpfs /tmp/ram && D=/tmp/ram; echo $D
V=012 m B 7 $B --pause-seconds 6 --duration-seconds 200

