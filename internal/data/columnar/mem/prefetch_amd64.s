// A prefetch of any address is harmless, so these do not look at n.
#include "textflag.h"

TEXT ·prefetch32(SB), NOSPLIT, $0-48
	MOVQ  base+0(FP), AX
	MOVQ  size+16(FP), CX
	MOVQ  indexes_base+24(FP), SI
	MOVQ  indexes_len+32(FP), DX
	TESTQ DX, DX
	JZ    done

loop:
	MOVLQSX    (SI), BX
	IMULQ      CX, BX
	PREFETCHT0 (AX)(BX*1)
	ADDQ       $4, SI
	DECQ       DX
	JNZ        loop

done:
	RET

TEXT ·prefetch64(SB), NOSPLIT, $0-40
	MOVQ  base+0(FP), AX
	MOVQ  places_base+16(FP), SI
	MOVQ  places_len+24(FP), DX
	TESTQ DX, DX
	JZ    done

loop:
	MOVQ       (SI), BX
	PREFETCHT0 (AX)(BX*1)
	ADDQ       $8, SI
	DECQ       DX
	JNZ        loop

done:
	RET
