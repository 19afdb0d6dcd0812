# The first call measures; each call prints the next part of the report.
if [ ! -e /tmp/report ]; then
export PYTHONPATH=build/release/python:tests PATH=$PWD/build/release/bin:$PATH
m() { n=$1; k=$2; shift 2; echo "#### $n $*"; OUT=$D/$n TRACE_FILE=/tmp/$n.trace /usr/bin/python3 bench/diag.py "$@" --story-creation-rate 10 | sed 's/coordinator-/c/g;s/keeper-/k/g;s/merger-/m/g'; /usr/bin/python3 bench/digest.py $D/$n /tmp/$n.trace $k; rm -rf $D/$n; }
B="--keepers 8 --mergers 4 --rate 150000 --writers 2000 --readers 300 --stories 300 --threads 12"
{ df -T /tmp | tail -1; . bench/cases.sh; } > /tmp/report 2>&1
echo 0 > /tmp/page
fi
p=$(cat /tmp/page); echo $((p+1)) > /tmp/page; tail -c +$((p*1950+1)) /tmp/report | head -c 1950
