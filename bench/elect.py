# Time from a one-way cut of etcd's leader until a write through the others commits.
import subprocess,sys,time,json,urllib.request,tempfile,os,threading
T=int(sys.argv[1]); N=int(sys.argv[2]); d=tempfile.mkdtemp(dir="/dev/shm")
peers=",".join(f"e{i}=http://127.0.0.1:{12380+10*i}" for i in range(3))
ps=[subprocess.Popen(["etcd",f"--name=e{i}",f"--data-dir={d}/{i}",f"--listen-client-urls=http://127.0.0.1:{12379+10*i}",f"--advertise-client-urls=http://127.0.0.1:{12379+10*i}",f"--listen-peer-urls=http://127.0.0.1:{12380+10*i}",f"--initial-advertise-peer-urls=http://127.0.0.1:{12380+10*i}",f"--initial-cluster={peers}",f"--heartbeat-interval={T//10}",f"--election-timeout={T}","--pre-vote","--logger=zap"],stderr=subprocess.DEVNULL,group=5000+i) for i in range(3)]
def st(i): return json.load(urllib.request.urlopen(f"http://127.0.0.1:{12379+10*i}/v3/maintenance/status",b"{}",timeout=2))
def nft(s): subprocess.run(["nft","-f","-"],input=s,text=True,check=True)
def put(i):
    while True:
        try: urllib.request.urlopen(f"http://127.0.0.1:{12379+10*i}/v3/kv/put",b'{"key":"YQ==","value":"YQ=="}',timeout=.3).read()
        except Exception: pass
        time.sleep(.05)
for i in range(3): threading.Thread(target=put,args=(i,),daemon=True).start()
try:
    time.sleep(3); res=[]; extra=0; term=None
    for n in range(N):
        while True:
            s=[st(i) for i in range(3)]; L=[i for i in range(3) if s[i].get("leader")==s[i]["header"]["member_id"]]
            if len(L)==1 and len({x.get("leader") for x in s})==1: break
            time.sleep(.1)
        if term: extra+=int(s[0]["raftTerm"])-term
        L=L[0]; O=[i for i in range(3) if i!=L]; old=s[L]["leader"]
        nft("table inet c { chain o { type filter hook output priority 0;\n"+"".join(f"meta skgid {5000+a} tcp dport {12380+10*b} drop\n" for o in O for a,b in ((L,o),(o,L)))+"}\n}\n"); t=time.time()
        while (x:=st(O[0])).get("leader") in (old,None,"0"): time.sleep(.01)
        res.append(int((time.time()-t)*1e3)); term=int(x["raftTerm"]); nft("delete table inet c\n"); time.sleep(4.5)
    print(T,sorted(res),"extra terms",extra)
finally:
    for p in ps: p.kill()
    subprocess.run(["rm","-r",d])
