/* Sets of at most 8 orderers, as bit masks. */
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(s) (HAS(s,0) + HAS(s,1) + HAS(s,2) + HAS(s,3) + HAS(s,4) + HAS(s,5) + HAS(s,6))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
